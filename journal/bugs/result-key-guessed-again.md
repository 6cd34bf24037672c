# A result's key was guessed again from its sorted start

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `--by sku` sorted `10000002` and `AB1` as text. On its own result the same option guessed a number, and the job failed at `AB1`.
- **Cause:** Digits sort before letters, so the start of a sorted file is no fair sample.
- **Fix:** A key that a result guessed to be text stays text. One that the user called text is guessed afresh, since it may have only numbers.
- **Test:** `a_key_that_a_result_found_to_be_text_is_not_guessed_from_its_start` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): One part of such a result that has only numbers needs `:number` to be sorted as those.
