# A database's `""` between tabs turned quoting on

- **Found by:** independent testers (models). [Two](bug-guessed-quoting.md) [fixes](bug-guessed-quoting-drops-rows.md) left it.
- **How it showed** (measured): The value `""` was sorted as a null, and beside it the value `"Smith, J"` was ordered without its quotes.
- **Cause:** What any writer might do was taken to explain a file, though no one writer does all of it.
- **Fix:** DuckDB and Polars write `""` for an empty string, and leave a comma bare (measured, with pandas too). Spreadsheets quote a comma, and write no `""`. So if only `""` showed the quoting,
  quotes around a comma are a doubt. Beside the null `\N`, DuckDB writes an empty string bare (measured), so there `""` shows nothing, and is a doubt in a key or a Parquet value.
- **Tests:** `two_quotes_between_tabs_do_not_explain_quotes_around_a_comma` and `two_quotes_beside_a_databases_null_may_be_a_value` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): Polars's TSV with `null_value="\\N"` and an empty string in such a column needs `--quote standard`.

## What is left

For an empty string, DuckDB and Polars write by default the very bytes that a database writes for a value of two quotes, and DuckDB writes `"#1 fan"` for `#1 fan` (measured). No reader can tell those
files apart, and a refusal would stop all their TSV that has an empty string in a key. `two_quotes_that_a_database_wrote_between_tabs_are_a_value` shows it.
