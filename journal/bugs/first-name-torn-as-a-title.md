# Half of a TSV's first name was left out as a title

- **Found by:** an independent tester (a model), with files of pandas, DuckDB and Polars.
- **How it showed:** `"Total\n(USD)"<tab>k` became `(USD)"<tab>k`, with exit 0 and a note that `"Total` was a title. The rows were right.
- **Cause:** Read without quoting, the second line is a header as wide and as even as the true one, and that reading wins a tie. A quoted name
  rules it out, but only the line itself was searched for one, and there the quote has no partner.
- **Fix:** The reading without quotes is also ruled out if its header is the end of a well-formed quoted record with as many fields (`shows_quoting`).
- **Test:** `a_line_break_in_the_first_name_of_tsv_does_not_make_a_title` in `crates/cli/tests/jobs/text_doubts.rs`. It fails without the fix.
- **Cost** (reasoned): A title that opens a quote, above a header whose first name ends with one, needs `--quote none`.
