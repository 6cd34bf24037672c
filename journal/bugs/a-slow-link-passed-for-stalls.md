# On slow links a calm job took its own load for stalls

Mended in 0.12.0.

- **Found by:** a developer (a model), in the request log of 2,000 live workers on links of 128 KiB/s. 0.11.0 took 1.4 times as long there as 6d13babc.
- **How it showed:** 6,700 large uploads were second tries, with 2.4 GB, and the first try won nearly always. Some cells had four tries, and 62 left their home. 6,230 tasks and replies said that requests stall (measured).
- **Cause:** On a crowded link a reopened download, or a read's hedge, is often first by luck. That counted as a stall, and the driver passed it on to all workers.
  The mode for stalls dropped the guards on large uploads, and took the link's rate from a peak that full socket buffers inflate. An upload's wait also forgot the bodies that had shared its link, and each further try made the others later.
- **Fix:** A win shows no stall while the link is crowded. An upload waits as if the most bodies that it has met, second tries among them, shared the link throughout. The peak rate is deleted.
  A win gets back what it paid, and no more. A wait for a turn on a crowded link is no jam, so a worker with a slow link can be copied.
- **Tests:** `uploads_that_share_a_slow_link_are_each_sent_once`, `a_win_on_a_crowded_link_is_no_sign_of_stalls` and `a_read_that_waits_for_its_turn_on_a_crowded_link_is_not_jammed`, in `crates/store/src/policy/tests.rs`.
- **Gain and cost:** [What a duplicate may take](../what-a-duplicate-may-take.md).
