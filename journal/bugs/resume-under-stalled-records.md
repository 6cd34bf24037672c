# A resume under stalled records seemed not to end

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Every request for a worker's record stood still for 4 s. A sort was interrupted, and its resume had not ended after 170 s. With no stalls one had taken 50 s.
- **Cause:** It was slow, and no promise was broken. The script gave no `--patience`, so that was 5 minutes. With a longer limit the same script ended after 176 s with the right result,
  and after 164 s with `--patience 20s` (measured on 0.4.0, once each). By its log:
  - The driver could read no record in time, so it took the first driver's workers for silent, and held their slots for 60 s. That wait keeps to `--workers`, and [does not count](../../docs/internals/scheduling.md#patience) towards the patience.
  - It then took most of its own workers for silent too, and replaced them. But they stored cells, which renews the patience.
- **Fix:** None. To stop such a job would break the promise that one which can make progress finishes.
- **Test:** `a_resume_ends_though_every_request_for_a_record_stalls` in `crates/sim/src/laptop/tests.rs`. With stalls of 4 s the job finishes, and with endless ones it stops at its patience.
- **Checked** by an [auditor](../checking-the-changed-tests.md#changes-since-050) (a model): Agreed. With a script of its own, such a resume of 60 MB on four workers ended after 109 s, and its result verified (measured once). The test passes.
