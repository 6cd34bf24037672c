# A sort committed after `cancel` had exited 0

- **Found by:** independent testers (models).
- **How it showed:** A driver was frozen, or throttled, just before it stored its job. `cancel` succeeded, and the job then began and committed, in 10
  of 16 trials.
- **Cause:** `cancel` deleted the brief, slept for 1.5 s and stored nothing. The watching `sort` took that for a Ctrl-C, and started another relay.
- **Fix:** `cancel` stores a lasting mark and then looks for a job. A driver stores its job and then looks for the mark. So one of them cancels the
  job, and the watcher reads the mark too.
- **Test:** `no_sort_commits_after_cancel_has_succeeded`, in `crates/sim/src/laptop/relay_tests/stopping.rs`.
- **Cost:** One read for each job, beside others. The mark stays in `_job/`.
