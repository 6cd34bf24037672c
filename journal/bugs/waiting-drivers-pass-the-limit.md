# Drivers that waited for the store passed `--max-cost`, or used it up

- **Found by:** independent testers (models).
- **How it showed:** With 503s in the survey or the commit, a job cost twice its limit. With failing writes, 12 drivers piled up. An outage of 170 s
  stopped a job at its limit.
- **Cause:** Only the scheduler watched the limit. Drivers were started while none could write, and each waited a whole patience.
- **Fix:** The bulletin carries the bill and the time since, and every driver judges that. Nobody starts a driver while the store takes no write.
  Under a limit a driver leaves an outage after a tenth of what is left (half if it is detached), and the watcher starts another afterwards.
- **Test:** `it_holds_while_the_store_holds_up_the_survey_the_commit_or_the_clean_up`, `no_driver_is_started_while_the_store_fails_every_write`,
  `an_outage_does_not_use_it_up`, in `crates/sim/src/laptop/relay_tests/cost.rs`.
- **Cost:** A detached job with under $0.05 of its limit left may need `wait` after an outage that is within the default patience (reasoned).
