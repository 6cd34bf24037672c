# A header in a later file was sorted as a row

- **Found by:** an independent tester (a model), who tried the [fix of guessed headers](guessed-header.md).
- **How it showed:** With `--by 1`, the second file's `name,age` became a row. In a merge with a result that had no header, every new file's did.
- **Cause:** Only the first sampled file's first line was looked at, and in a merge none was.
- **Fix:** The plan notes which columns have only numbers or timestamps. It and the workers refuse a file that starts with words, and no values, in those. A merge also
  refuses new files that all start with one line of words. `--no-header` settles both.
- **Tests:** `a_header_in_a_later_file_is_not_sorted_as_a_row` in `crates/cli/tests/jobs/text_doubts.rs`, and `the_header_of_a_new_file_does_not_join_a_result_that_has_none` in `text_merges.rs`.
- **Cost** (reasoned): One row of each file is divided twice. A file whose first row has a word in every such column needs `--no-header`.
