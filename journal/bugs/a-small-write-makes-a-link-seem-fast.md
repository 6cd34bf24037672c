# On a slow link, healthy uploads were sent twice, and the bill was up to 11% too high

Mended in 0.11.0. No release had it.

- **Found by:** CI, in `more-workers-than-a-session-lists`. Its 280 workers have links of 16 KiB/s.
- **How it showed:** Under load, `status` gave 107 to 111% of the true dollars.
- **Cause:** The bill was split into the workers' own counts, the driver's and the estimates, and each was set against the stand-in's log. The excess of writes was all second tries of cells.
  A cell of 110 kB takes 7 s, and got its second try after 4.5 to 7 s. The first then won, and the second was dropped. A worker bills such a try, since S3 may have served it, and the judge does not.
  The wait for buffers to drain comes from the fastest upload so far. That included the worker's record, whose 800 bytes can pass in 15 ms and so show 50 kB/s.
  They probably pass at once when a busy stand-in reads head and body together. A real link's burst would do the same.
- **Fix:** The first 16 KiB of an upload do not count towards its rate (a0c2e394). How a dropped try is billed is unchanged.

| seeds 0 to 19, measured | e5cedd5a | with the fix |
| --- | --- | --- |
| dropped writes in the log: in all, and the most in a trial | 488, 180 | 7, 2 |
| dollars, as a share of the true ones | 99.9 to 107.3% | 99.9 to 100.4% |
| requests, likewise | 98.4 to 106.5% | 99.0 to 103.9% |
| the highest figure, as a share of the most that the judge allows for, where 105% fails | 106.9% | 100.7% |
| trials whose bill failed | 2 | 0 |

The runs did not alternate, and the load of the 32 cores was 20 to 180 on the left and 120 to 175 on the right. Four more trials of the old build ran beside the last twelve of the new. They dropped 2 to 114 writes, and reached 104.9%.

- **The main job** does not have this cause. Its workers read thousands of times faster than a record shows, and the higher rate is taken (reasoned).
- **Wrong guesses:** That the load itself was to blame, and that it was the brief `status`, which this job is too small for. Nor was it the estimate for workers with no record: the estimates added at most 25 writes.
- **Left open then:** With four of these trials at once at a load of 180, four of the old build's had only 163 to 216 workers running together, which fails the scenario. Invocations had waited in front of the checker's proxy.
  One of them is the second failed bill above: it had 59 invocations and about 100 reads of the killed driver that never arrived, and gave 106.5% of the requests. [Later fixes](tries-that-never-left-were-billed.md) are for that.
- **Test:** `a_small_write_that_passes_at_once_does_not_make_a_slow_link_seem_fast`, in `crates/store/src/policy/tests.rs`.
