# A second `sort` of over 1,000 files started a worker

**Found by** an independent tester (a model).

**How it showed.** The same command, run beside a live job, made 4 workers run under `--workers 3`.

**Cause.** A worker lists an input of many files, and that came before any look at the job's lease.

**Fix.** The driver lists the input itself if the job's lease is live. Under `--workers` it also does so until the last driver's workers must have timed out.

**Test.** `a_second_sort_of_many_files_starts_no_worker` in `crates/cli/tests/jobs/patience.rs`.

**Cost (reasoned).** One more listing for each resume of such a job. In those cases the input's listing crosses the laptop's link: about 2 minutes for a million files at 20 Mbit/s.
