# `cancel` and `status` outlasted their patience

- **Found by:** an independent tester (a model), who saw `cancel` take 15 s more. 0.8.0 and 0.9.0 have it.
- **How it showed:** Only if an outage began while the command read the job's sessions and its workers' records.
- **Cause:** Each of those is passed over after 5 s, 32 at a time, and none of that time counted against the patience. For 2,000 workers that is five minutes (reasoned). `status` and `clean` read them in the same way.
- **Fix:** While that reading lasts, the command asks for the job's record every 2 s, with its whole patience.
- **Limits:** If only the workers' records stop answering, and their listing has just succeeded, each is still waited for. One dead bucket must not fail the command, so
  it cannot ask those with its whole patience. `so_they_do_if_it_is_one_of_the_intermediates_alone` is expected to fail.
- **Test:** `cancel_and_status_keep_to_their_patience_whenever_an_outage_begins`, in `crates/sim/src/laptop/relay_tests/outages.rs`.
- **Cost:** One read for each 2 s of such a reading.
