# A lower `--max-bad-rows` was ignored after the first pass

- **Found by:** an independent tester (a model).
- **How it showed:** After Ctrl-C on `--max-bad-rows 50%`, the same command with `--max-bad-rows 1` exited 0 with 2,000 rows set aside.
- **Cause:** The limit was judged only when a stage was first stored.
- **Fix:** Each driver judges the stages that it loads. `sort` also judges the manifest, since another command may have committed it.
- **Test:** `a_lower_limit_on_bad_rows_holds_after_the_first_pass_and_after_the_commit`, in `crates/cli/tests/jobs/later_limits.rs`.
- **Cost:** A repeated `sort` of a committed result with bad rows needs a limit that allows them.
