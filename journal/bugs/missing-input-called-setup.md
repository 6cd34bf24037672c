# Input that was deleted in mid-job had the kind `setup`

- **Found by:** an independent tester (a model).
- **How it showed:** `--json` gave `setup`, where the manual promises `input`.
- **Cause:** A missing file stopped the job in the way that a lacking permission does.
- **Fix:** It has a stop of its own, of kind `input`. The job stays resumable, since an object that is put back, or a disk that is mounted again, has
  its old ETag.
- **Test:** `a_file_that_is_deleted_in_mid_job_is_a_fault_of_the_input` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** None.
