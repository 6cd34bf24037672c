# A header was a row if files had one row each, or a stray word stood below it

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): With `--by 1`, the files `bo,1` and `wer,alter` gave two rows. So did a header above numbers among which stood one word.
- **Cause:** The columns' types came from the rows after each file's first, and there were none. One word made a column text.
- **Fix:** Where no later row says anything of a column, the first lines do. In a sampled file, [a line of words](header-of-only-text.md) is also refused above a column that is over three quarters numbers.
- **Tests:** `a_header_is_told_though_each_file_has_one_row` and `a_stray_word_below_does_not_hide_a_header` in `crates/cli/tests/jobs/text_signs.rs`.
- **Not taken** (reasoned): To hold every file to such a mixed column would refuse one file in five if a fifth of its values were words.
- **Cost** (reasoned): Files of one row, whose only number is a word in some, need `--no-header`.
