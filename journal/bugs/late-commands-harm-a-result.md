# Late commands deleted a moved result's files, or began a job beside it

- **Found by:** an independent tester (a model).
- **How it showed:** In each case a command was cut off or asleep while another finished the job.
  - A `cancel` or `--restart` woke once `_job/` and the manifest had been moved, and deleted the parts that had not.
  - A `sort` woke once all but the manifest had been moved, and deleted that.
  - A `sort` that had not yet claimed OUTPUT woke once `_job/` had been deleted, and committed a second set of parts. A late `--restart` hid a job that had begun since.
- **Cause:** Each took the absence of a record or a manifest for leave to delete or to begin.
- **Fix:** A cancel or a failure stands only if the job's record is still there after it was written. Neither a command nor a worker deletes parts while that record is missing. A manifest is withdrawn only if another job has its record and a session there. A driver looks at OUTPUT again after its claim, and takes the claim back if it finds other files. And no job commits beside another's manifest.
- **Test:** In `crates/cli/tests/jobs/other_jobs.rs`: `a_late_cancel_or_restart_leaves_a_result_that_is_being_moved`, `a_driver_that_wakes_leaves_the_manifest_of_a_result_that_is_being_moved`, `a_late_sort_begins_no_job_beside_a_result_that_has_lost_its_records`, `a_late_restart_does_not_hide_a_job_that_has_begun_since` and `a_job_does_not_commit_beside_a_manifest_that_has_come_since_it_began`. For workers, `a_late_worker_deletes_no_part_for_the_lack_of_records`. Those of commands were seen to fail without the fix.
- **Cost:** Reasoned: each new job waits for one more listing, and makes one more read before its commit. A late cancel's record, or a late manifest, can stay in an emptied OUTPUT, where the next `sort` names it.
