# Forecasts and simulations left out the read-back

- **Found by:** a developer (a model), as a consequence of [reading parts back](part-kept-damaged.md) and of [reading some input twice](unchecked-misread.md).
- **How it showed:** For 10 MB on 4 workers with links of 256 KiB/s, `--dry-run` gave 26 s and 38 GB-seconds, and the job took 37 s and 53 (measured). Allowances and the sizes of cells rest on the same speeds.
- **Cause:** The planner had each record cross a worker's downlink once in each pass. The simulator marked its parts so that they were not read back.
- **Fix:** In the last pass the downlink also carries the result, and a cell is not done until it has been read. The survey asks one file whether the input that is listed with no CRC is read twice, and that share
  is counted in the first pass and in the retrieval fee. The simulator runs the engine's own read-back, on a few bytes that take the link for as long as the part would. Half of the parts that it loses now
  survive their read-back, since otherwise no history would need the look before the commit. The same job now has a forecast of 36 s and 53 GB-seconds, and takes 38 s and 54 (measured).
- **Tests:** `the_forecast_is_near_the_simulation_when_the_link_is_known` in `crates/sim/tests/scheduling.rs`, and `the_forecast_counts_the_second_read_of_input_that_has_no_checksum` in `crates/cli/tests/jobs/bill.rs`.
- **Cost of the read-back (simulated, one seed):** 10 GB went from 5.9 to 6.6 s. 1 TB went from 35 s and $1.01 to 41 s and $1.13. 10 TB of clicks, with 1% killed and 1% slow, takes 205 s and $5.06, where the worst of 10 seeds was 174 s and $4.82. The least time of a job whose links are the limit is that of one more pass,
  and the floor in `links_stay_busy_and_nothing_is_copied_although_their_speed_is_not_known` moved with it. In that test an idle slot now also takes two parts from the longest span, which was not worth it before.
- **Limits:** The simulated input always has a CRC, so the simulator never reads it twice. The second read of a file whose manifest has to prove it is in no forecast.
