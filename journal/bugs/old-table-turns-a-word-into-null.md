# A table of 0.7 came to store the folder `NULL` as null

- **Found by:** an independent tester (a model). A fix of 0.8.0 made it, and no release had it.
- **How it showed:** 0.7 had appended `m=a/` and `m=NULL/`, both words. After a week of `m=3/`, the next `m=NULL/` became null, with exit 0.
- **Cause:** A table now remembers its folders. One that began to do so late seemed to have only numbers.
- **Fix:** Its list notes that earlier folders are unknown. Then a column of strings keeps the word, as before.
- **Test:** The end of `test_a_table_that_the_last_release_wrote_goes_on_with_no_file_taken_twice`, in `tests/interop/test_iceberg_batches.py`.
- **Cost:** None.
