# A result was refused by the `--by` that made it

- **Found by:** an independent tester (a model).
- **How it showed** (measured): Addresses sorted as text. In their result, the first rows were all like `1 Broadway`, and were refused as numbers with a unit. No release had this.
- **Cause:** A key that a result [found to be text](result-key-guessed-again.md) kept its type, but its sorted start was still judged.
- **Fix:** Such a key is not judged again.
- **Test:** `a_key_that_a_result_found_to_be_text_is_not_refused_for_its_start` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A key such as `9 kg`, which an earlier release guessed to be text, stays text when its result is sorted again.

## The fix switched off the checks for other files too

- **Found by:** an independent tester (a model).
- **How it showed** (measured): A result with `09:30` and a new file with `9:45` gave `9:45` last, with exit 0. No release had this.
- **Cause:** The key was not judged if any result among the INPUTs had found it to be text.
- **Fix:** It goes unjudged only if that result is the whole input. Otherwise all values are judged together, but in a partial sample the result's own values such as `1 Broadway` count as plain text.
- **Test:** `a_result_that_found_text_does_not_vouch_for_other_keys` in the same file.
- **Cost** (reasoned): Beside other input, a result whose start has only numbers and words such as `N/A` may need `:text`, as in 0.4.0.
