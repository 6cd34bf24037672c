# A short freeze after a worker's last record was not billed

- **Found by:** an independent tester (a model).
- **How it showed (measured):** With freezes of 9 s, `status` gave 73 to 87% of the GB-seconds after every worker had ended. It called that an estimate.
- **Cause:** A reply counted as late only after 10 s, since its invocation may have been slow to arrive. And a worker that was frozen in its last look at the outcome got old news, that the job goes on, and so left no figures.
- **Fix:** A record shows when its worker had begun. From that, a reply is late after 4.5 s, while the driver's link is prompt. A worker that was frozen after its last record stores its figures, whatever it hears of the job.
- **Tests:** `a_short_freeze_before_the_reply_is_told_from_a_slow_start_by_the_record` in `crates/core/src/attempts/tests.rs`, and `a_worker_whose_last_look_is_held_up_leaves_its_figures` in `crates/sim/src/laptop/tests/bill.rs`.
- **Cost (reasoned):** A reply that something holds up for over 4.5 s, while the store is prompt, is billed as a freeze, in a bill that is called an estimate.
- **What is left:** A freeze after a worker's very last request shows only in its reply. Nobody sees it if the driver has stopped waiting for that.
