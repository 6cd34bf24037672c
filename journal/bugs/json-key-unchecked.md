# A misspelt JSON key was accepted if the sample had no whole record

**Found by** an independent tester (a model).

**How it showed.** With an empty first file and large zstd blocks in the others, `--by eventid --unique` for `event_id` kept 1 row of 2,000.

**Cause.** Without a record, the user's word stands. The second, longer sample was only of the first file.

**Fix.** It is of the largest file too. The key now goes unchecked only if that file has no record either, so that every file is about as small as an empty one.

**Test.** `a_json_key_is_checked_though_the_first_file_is_blank_and_records_are_long` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). Up to 2.3 MB more is read, twice, when the first sample shows no row or is refused.
