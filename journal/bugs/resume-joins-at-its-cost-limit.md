# A resume joined a job that was at its `--max-cost`

- **Found by:** a test, which failed 6 times of 24 under load and was then loosened.
- **How it showed:** With the cost that `status` gave as its limit, a resume stored a session and took the lease before it stopped.
- **Cause:** It read only the drivers' sessions. What workers have spent since the last save is in their own records.
- **Fix:** Under a limit, it reads those too before it joins.
- **Test:** `nor_is_one_whose_cost_only_its_workers_have_recorded` in `crates/cli/tests/jobs/standing.rs`, which failed without it. It and the
  restored test then passed 24 times of 24 (measured).
- **Cost:** Such a resume lists each scratch bucket once more, and reads those records, even if it is then refused (reasoned).
