# A result was refused by the `--by` that made it

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Addresses sorted as text. In their result, the first rows were all like `1 Broadway`, and were refused as numbers with a unit. No release had this.
- **Cause:** A key that a result [found to be text](bug-result-key-guessed-again.md) kept its type, but its sorted start was still judged.
- **Fix:** Such a key is not judged again.
- **Test:** `a_key_that_a_result_found_to_be_text_is_not_refused_for_its_start` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A key such as `9 kg`, which an earlier release guessed to be text, stays text when its result is sorted again.
