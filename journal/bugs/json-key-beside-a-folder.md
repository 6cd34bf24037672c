# JSON members `ID` and `id` beside a folder `id=` panicked a worker

**Found by** an independent tester (a model), with a fuzzer.

**How it showed.** `--by id --unique` panicked. Without `--unique`, `cat` refused the committed result.

**Cause.** The folder's column took the spelling `ID`, and the first pass looked for it as a key. That hid from it that records had the real key only in another case.

**Fix.** The plan refuses a key that differs from a folder's column only in case.

**Test.** `a_json_key_that_a_folder_gives_in_another_case_is_refused` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost.** None that was seen.
