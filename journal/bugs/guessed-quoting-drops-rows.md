# A guessed quoting of TSV still dropped and joined rows

- **Found by:** an independent tester (a model), who tried the [first fix](guessed-quoting.md).
- **How it showed:** With one `""` in the sample, `--unique` dropped `Smith, J` for `"Smith, J"`, and kept 3 rows of 5 (measured). `"half` and a later `27"` joined the rows
  between them in a file of one column, and in tabs named `.csv` whose one sampled value of a column was in quotes.
- **Cause:** Quotes around a comma or `#` were not watched, as some writers put them there. The watch for joined rows needed a separator, and was off if all text seemed quoted.
- **Fix:** While the sample fits both readings, `--unique` drops no bare key for a quoted one, and joined rows are always watched for. One column that is mostly in quotes is exempt,
  or every line break in it would be refused. Such a key is still ordered without its quotes.
- **Test:** `a_guess_of_quoting_drops_and_joins_no_rows` in `crates/cli/tests/jobs/text_doubts.rs`.
- **Cost** (reasoned): In such TSV, `--unique` divides each duplicate that differs from the kept row. A `.tsv` of one column with a line break in a value needs `--quote standard`.
