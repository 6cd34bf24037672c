# A folder's value was respelt to join a result's integers

**Found by** an independent tester (a model).

**How it showed.** A JSON result had `account` 7. Merged with `account=007/` under `--unique`, one row was dropped, even with `:text`.
`12E3` became 12000 and `02134` became 2134.

**Cause.** The earlier type was applied as if the user had given it, so any spelling fitted. Values were kept apart only among this job's folders.

**Fix.** `Folder::may_be` lets a value join integers only if it is written as one, or is `00` to `09`, which January needs. The manifest [shows](merge-joins-folder-values.md) which
folders ever had a single digit, and there `07` does not join either. Other values stay strings. Beside Parquet's
integers that is refused. If no part is sampled, a JSON member's type comes from the manifest.

A result of 0.3.0 or earlier does not say whether its 7 was `7` or `07`, so `07` still joins it.

**Test.** `a_folders_value_is_not_respelt_to_join_a_results_integers` in `crates/cli/tests/jobs/text_merges.rs`.

**Cost** (reasoned). Padded values of three digits or more no longer merge with a Parquet result that has them as integers. One optional field in the manifest.
