# A result among many loses its rows

- **Found by:** an independent tester (a model).
- **How it showed:** Of 33 results, one had `robot` for `bot`. A merge with `--where bot=false` left out all its rows, with exit 0.
- **Cause:** A split's label has 64 bits to tell which results have which columns. Results beyond those shared the bits of others, whose columns then stood in for theirs. The keys of `--unique` had the same fault.
- **Fix:** Nothing is shared. A result without bits of its own is judged stretch by stretch, and the label names the first that lacks a column. That is exact for CSV and Parquet, whose parts all have the same columns, so results of JSON get the bits first.
- **Test:** `test_a_result_among_many_that_lacks_the_column_is_refused` in `tests/interop/test_needed_columns.py`. It now has seven columns and 11 results, which share bits sooner, in three formats and under both options.
- **Cost:** Two bytes in a label. Past 31 results of JSON, or fewer under more columns, one is refused if a whole stretch of it lacks a member that its other rows have. The error says how many to merge at a time.
- **Not built:** A bit for every result. A label has 2 KiB, and one split can read thousands of small results.
