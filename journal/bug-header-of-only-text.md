# A header above columns of text was sorted as a row

- **Found by:** independent testers (models). The [first fix](bug-guessed-header.md) left it.
- **How it showed** (measured): `name,town` and `ann,Oslo` with `--by 1` gave two rows, with exit 0.
- **Cause:** Only numbers and timestamps told a header from a row.
- **Fix:** `csv/naming.rs` refuses a first line of distinct words, none of which recurs in its column, if one is a usual name of a column, or is unlike eight or more values below it: they all have
  digits, capitals or marks, or one length, or they all recur. Workers have no rows to compare with, so they refuse a file that starts with mostly usual names.
- **Tests:** `a_header_of_only_text_is_no_row_if_keys_are_numbers` and `rows_of_only_text_need_no_option` in `crates/cli/tests/jobs/text_signs.rs`.
- **Wrong guess** (measured): One usual name was enough, which refused the row `Ivy,Riga,order`. Now half the words must be such names, unless all start in one case.
- **Cost** (reasoned): A file without a header whose first row has such a sign by chance needs `--no-header`. For one trait of one column, in rows of random order, that chance is at most 1 in 9, and falls with the rows.

## What is left

`Obst,Farbe` above `Apfel,Rot` is a header, and `Birne,Gelb` above it is a row. Only the meaning of the words differs, so any rule treats both alike. To refuse both
would stop every list of words or names, though numbered keys are how a user says that there is no header. So they decide. `a_header_whose_words_are_like_its_values_is_no_row` shows it.
