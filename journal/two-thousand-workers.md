# What broke with 2,000 live workers

The first runs are `benches/two_thousand.py` on one 32-core machine that other work kept at or near full load, so the job often got
only 6 to 10 cores. That made it a test of overload as much as of scale.

| product at | what happened | cause | what changed |
| --- | --- | --- | --- |
| cdf8320 | `gen` took 150 s against a floor of 40 s; 1,414 of its 3,414 uploads were copies | the benchmark did not tell the planner the link | it passes `--worker-link` to every command |
| 421a935 | the first merge stalled: 87,000 of 100,000 requests got 503, with about 330 a second served | the stand-in, below | 9467014 |
| f91e295 | after 8 minutes the first merge was unfinished, having read 28 GB for 10 GB; stopped | TLS handshakes, below | 0a1a6ac |
| 5fa1ce3 | 589 s, verified; 1.03 million requests served and 0.62 million refused | the last 2% took 165 s: a result file was a worker's whole share | the planner now picks small cells here |
| c411f8a | 571 s, verified; 0.92 million served and 1.24 million refused | | |
| 62abe9a | **failed** with all 37,240 result files stored at 344 s | listings, below | 1c44d92 |
| 1c44d92 | two runs verified, in 306 and 303 s (simulated: 272); 0.73 million served in each, and 0.62 and 0.80 million refused (simulated: 0.06) | | |

**False 503s.** The first guess was the rate limit, but only a sixteenth of it was being served, and no 503 came sooner than
2.0 s. That was the time limit on a front's call to the rate limiter, whose expiry counted as a refusal. The workers' retries then
kept the calls late. A late answer now counts, and workers run at a lower priority than the store.

**Handshakes.** A merging worker opens a hundred connections or more. P-384 arithmetic was about a third of the CPU samples in the
workers and a quarter in the store: the stand-in's certificate used that curve, and rustls offered it first. Connections timed
out, and 957 merge invocations gave up. The certificate is now P-256, and the later runs of this table kept TLS for the driver only.

**Listings.** The last step before the commit lists the result. It fetched all 38 pages side by side, which at 128 KiB/s takes
longer than the 30 s that a request may take, so all pages timed out together on every try. The job ended with an explicit
error. The simulator predicted success in 363 s. Pages are now fetched eight at a time, and a page that timed out is given longer on its next try.

## Every worker on TLS

The goals were at most a million requests, 503s included, and a simulator within 15% of the seconds and a factor of two of the 503s.

**Records that took seconds.** A rehearsal on 100 workers and 500 MB read nearly twice its bytes. The first guess was the kernel
dropping packets behind small buffers, but it had counted none. A trace of one merger showed the cause. With 54 streams sharing
128 KiB/s, a TLS record of 16 KiB takes up to 7 s to arrive, and none of it can be read before. So each opening timed out after 2 s,
and live streams were reopened as stalled. Measured once each, on a busy machine; the simulator gives 176 s and 31,000 reads:

| | seconds | reads | bytes read, over passes × input |
| --- | --- | --- | --- |
| plain HTTP | 190 | 34,000 | 1.11 |
| TLS | 249 | 82,000 | 1.88 |
| TLS, with records that fit one turn on the link (5f98262) | 209 | 39,000 | 1.19 |

This changed the stand-in and not the worker. The benchmark's link is 600 times slower than Lambda's, where 800 streams would each
get a full record in 0.17 s. A worker that counted bytes below TLS would not need it; that was not built.

**The whole job**, on an otherwise idle machine with 32 cores, one run each:

| commit | outcome | requests sent | 503s | merge invocations |
| --- | --- | --- | --- | --- |
| ef85bf7 | stopped at 750 s, with 99% of the last pass stored | 2.1 million | 273,000 | 14,400 |
| ed519da | committed in 501 s, where the simulator gave 341 s (313 to 475) and 91,000 503s | 0.80 million | 81 | 4,700 |

In the first, the scheduler replaced 1,984 workers as slow and 897 as silent, and copied 1,274 as overdue. The processors were full
whenever a thousand mergers opened their streams. The middle pass was nearly done at 200 s but ended at 567: late groups came one at a
time, each spread over hundreds of idle workers that all opened every source. Two faults of the scheduler were fixed afterwards.
Peers' speeds left out their openings (4737a45). And a run on 400 workers showed that a record which is late behind a full link was
taken for silence, after which the doubled limits hid a slow worker for 92 s.

The second run met the request budget and **missed both goals for the simulator**: it took 1.47 times the simulated median, and had a
thousandth of the 503s. Reads stayed under 3,000 a second, and the middle pass had at most about 1,100 workers running once the first
had ended. Our reading is that admission's window, not the store, set the pace: on these links a real merger takes longer to open its
streams than the model's. That was not tested. We ended the benchmark at its time limit, after `verify` and before it printed, so the
figures are from the logs, and the simulations were run apart. `verify` had reached 100% and the script had gone on, which it does only
after a success.

**A worker that was never out of memory.** In that run of 400, on an overloaded machine, one new worker was ended with a peak of 95 MB
before it had used any processor time. Our reading is that the peak was the stand-in's own: `spawn` can return just before the child
lets go of its parent's memory. Readings now wait for the kernel's flag that says the child has done so (4550440). We did not reproduce it.

## Against fb35f82

521e105 and fb35f82 sorted 5 GB alternately on a quiet machine.
fb35f82 took 242 to 282 s. The third run on one bucket was left out for lack of time, and the simulator was not run beside them.

| | goal | measured | |
| --- | --- | --- | --- |
| 16 buckets | 130 s | 135 to 138 s | missed |
| its cost | $0.65 | $1.00 to $1.02, where fb35f82 costs $0.85 | missed |
| with TLS | 1.15 times the seconds | 1.31, in one run | missed |
| one bucket | 190 s | 161 and 168 s | met |
| the forecast | within 20% | 10% under with 16 buckets, and 14 and 17% under on one; 31% under with TLS | met, but for TLS |

For each step: its invocations, and then the seconds at which the first began and the last ended.

| run | seed | sort | middle merges | last merge |
| --- | --- | --- | --- | --- |
| 16 buckets | 701182805 | 2,098: 0 to 52 | 3,855: 31 to 97 | 2,206: 95 to 139 |
| | 1733486694 | 2,142: 0 to 52 | 3,837: 31 to 102 | 2,303: 99 to 144 |
| | 966271694 | 2,121: 0 to 52 | 3,875: 31 to 95 | 2,326: 94 to 135 |
| with TLS | 1172074606 | 2,071: 0 to 41 | 4,839: 31 to 123 | 3,159: 122 to 186 |
| one bucket | 786964565 | 2,342: 0 to 60 | 2,648: 24 to 86, and 3,861: 57 to 122 | 2,266: 116 to 160 |
| | 132698671 | 2,333: 0 to 60 | 3,740: 22 to 83, and 3,313: 58 to 135 | 2,373: 125 to 169 |
| fb35f82 | 346718601 | 2,564: 0 to 63 | 2,465: 35 to 171 | 2,043: 193 to 282 |
| | 1136429186 | 2,509: 0 to 66 | 2,209: 35 to 123 | 2,386: 167 to 245 |
| | 2079160571 | 2,512: 0 to 66 | 2,079: 30 to 135 | 2,298: 191 to 282 |

The fleet now drains for 10 to 30 s before the last merge, where it stood nearly empty for 60 to 80 s. With 16 buckets the job makes
300,000 more reads and 9,000 more writes than fb35f82, which at S3's prices is about $0.16: the whole rise in cost.
