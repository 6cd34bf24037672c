# A header was sorted as a row, or a row was taken for the header

**Found by** independent testers (models).

**How it showed.** With exit 0: `--by 3` on `product,1,2,3` sorted by another column, with the header among the rows. `--by 1` made a row of every
file's `name,age`. With only folder keys, a TSV's row `1,2,3` became the header of a CSV. `--by line` took the word `line` in a list for a header.

**Cause.** The keys alone said whether there was a header, and line 1 was looked at only in a key whose type was guessed. With no name to look for, the widest line won.

**Fix.** `csv/first_line.rs` refuses a first line that looks like the other thing, and `--header` and `--no-header` settle it. With no name to
look for, the earliest line wins. A lone `line` in a file whose name says nothing asks for `--format`.

In one file of only text, nothing tells a header from a row. There the keys still decide, as the manual says.

Clear files still sort (measured). Of 576 sorts of files that pandas, Polars, DuckDB and pyarrow wrote, with four separators and with and without a header,
572 were right as pyarrow reads them, and 4 were refused, as they had been before. Of about 220 variants of four samples, as people and spreadsheets save them, one is newly refused: it has no
header, and `about 12.5` in its first row above numbers.

**Tests.** `a_header_is_not_sorted_as_a_row`, `a_row_is_not_taken_for_the_header_if_only_folders_are_keys` and `the_word_line_is_not_taken_for_a_header` in
`crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). A file without a header whose first row is, say, `0,1` or `ann,1,2` needs `--no-header` if a key's number is among those values.
