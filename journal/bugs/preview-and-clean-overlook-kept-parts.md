# `--dry-run` and `clean` overlooked parts that may be a result

- **Found by:** an independent tester (a model), who tried to break [a fix](restart-deletes-a-commit.md).
- **How it showed:** Over a damaged outcome, `--restart --dry-run` exited 0 where `--restart` refused. `clean` said "Nothing is left over" beside its note that the parts stay.
- **Cause:** The refusal came only as the job before was ended, which a preview does not do. `clean` went by its count of deletions.
- **Fix:** A preview makes the same checks, also for a result that has lost its manifest and outcome. `clean` says that files stay whenever it has noted any.
- **Tests:** `a_commit_whose_record_is_kept_damaged_is_not_published` and `clean_does_not_say_that_nothing_is_left_where_parts_stay`, both seen to fail without the fix.
- **Cost:** Reasoned: a few reads in the preview of a restart.
