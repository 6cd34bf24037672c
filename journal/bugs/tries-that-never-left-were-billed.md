# On a busy machine, the bill had tries that never left, and the log lacked some that arrived

- **Found by:** CI, in `more-workers-than-a-session-lists`, and traced by a developer (a model).
- **How it showed:** With four trials on four busy cores, `status` gave 128 to 177% of the requests that the judge found, in 4 of 4 trials. Earlier, too few workers had run at once.

| cause | fix | test |
| --- | --- | --- |
| A worker billed each try that it dropped, even one that had no connection yet. | Such a try is free. | `a_try_that_is_dropped_is_billed_only_if_it_had_a_connection`, in `crates/store/src/s3/tests.rs` |
| hyper drops a request unpolled if its client has already left, so the stand-in never logged it. | The stand-in polls each request once, as it arrives. | `tests/interop/test_request_log.py` |
| The judge took a dropped write for free, though all of it had arrived. | A flag, or a write of up to 2 KiB, counts in both bounds if its worker lived on. The 5% is unchanged, and a dropped cell still does not count. | the scenario |
| The checker's proxy waited for each connection's thread to run before it accepted the next. Invocations queued there while the first workers ended. | It no longer waits, and its backlog is the system's. | none |

All figures are measured, at a load of 210 to 370 on 32 cores. The old build was a release build, and the new one a debug build. They did not alternate.

| seeds 0 to 3, at once on four cores | 0e7f4d76 | with the fixes |
| --- | --- | --- |
| trials that failed | 4 | 0 |
| the workers' count of their reads, as a share of those in the log | 117 to 231% | 100 to 100.5% |
| the same of their writes | 122 to 138% | 101 to 103% |

A burst of 560 connections passed the proxy in 3.6 and 3.8 s before, and in 1.4 and 1.1 s after, in turn. A longer backlog alone gained little.

- **Cost:** One more allocation for each try, and one for each request to the stand-in. Neither was measured.
- **Wrong guess:** That the worker's count was the main cause. With only that fix, 2 of 2 trials still failed. The log's gap was probably the larger one, and the two were not measured apart.
- **What failed:** The judge first counted only writes that had an answered try too. That left out the flags that workers give up on, and 4 of 4 trials failed.
- **Not shown:** That S3 bills a whole request whose client has left. That is reasoned.
- **What remains:** The scenario still needs 257 invocations to arrive within a worker's life, which is at least 7 s. None of these trials missed that, with either proxy.
