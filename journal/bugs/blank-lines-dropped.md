# Blank lines that were rows, or the ends of rows, were dropped

**Found by** independent testers (models).

**How it showed.** DuckDB and Polars write a null of a table of one column as a blank line, and 3 rows became 2. MySQL and Redshift write a
line break in a value as a backslash and the break. At the end of a row, the row's own LF was dropped as a blank line, so the database read two rows as one.

**Cause.** The scanner of CSV left out every blank line.

**Fix.** In one column, a blank line is a row. In several, a blank line after an odd number of backslashes is refused. A reader whose
range starts with a blank line reads the bytes before it, so the place of a division makes no difference. A file of one column with escaped
line breaks cannot be told from lines that end with a backslash, and is read as the latter.

**Tests.** `a_blank_line_is_a_null_in_a_file_of_one_column` and `the_line_break_that_a_backslash_escapes_is_not_dropped` in
`crates/cli/tests/jobs/text_doubts.rs`, and `an_escaped_line_break_is_found_wherever_the_file_is_divided` in `crates/tables/tests/text/dialects.rs`.

**Cost** (reasoned). One comparison for each row. A stray blank line at the end of a file of one column is now a null, as it is to DuckDB.
