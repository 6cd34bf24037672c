# A late manifest with no files passed for the next job's result

- **Found by:** a developer (a model), from a limit in the docs, on the real program.
- **How it showed:** OUTPUT was emptied under a job with no records, and another job began there. The first job's manifest landed late. The second job then counted as committed: `sort` said "Already sorted: 0 records" of 20,000, and `verify` and `cat` exited 0.
- **Cause:** A manifest names its job only through its files. One with no files was taken for that of whichever job OUTPUT held.
- **Fix:** It counts as a job's own only if that job has no input, or is a table that has committed to it or has passed its last check. Readers and merges refuse it otherwise. The error about another job's manifest now says that deleting it lets the sort finish.
- **What remains:** A late manifest holds up the next job until it is deleted, and a late part can lie beside the next result, in no manifest. No job deletes a name that is not its own, and none could do so safely: a result that is being copied into that folder, whose manifest comes first, looks the same. Both have tests that are expected to fail.
- **Test:** `a_late_manifest_is_not_taken_for_the_result_of_the_next_job` in `crates/cli/tests/jobs/other_jobs.rs`, seen to fail without the fix.
- **Cost:** Reasoned: two to five more requests to read a result that has no files.
