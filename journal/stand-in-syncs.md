# Why the stand-in's syncs doubled the last pass

## The problem

The job of `4GB-mission` took 43 to 47 s on a stand-in with `--no-sync`, and 59 to 73 s with syncs, even on tmpfs, where a sync does nothing. A run across machines would have measured only that.

## The cause

The request log showed it. With syncs, a completion of 10 MB took a second in place of 0.08 s, and so did the copy that checks a part. A late copy makes the worker read the part back over its link.

A durable store calls its disk on another thread, once for each chunk. A chunk has the size of a client's buffers, which is 20 KiB on this link. So a copy of 10 MB inside the store went to another thread and back 500 times.
The same went for a second store that fetches its copy of an object.

## What was tried

All are measured: 2 GB with a hot key, in three passes on 32 workers of 128 MiB and 10 MiB/s, with no faults, on tmpfs. The builds are unoptimized, and took three turns each.
Other work shared the 32 cores, with a load of 55 to 100 in the first set and 27 to 60 in the second.

| set | stand-in | job, s | median completion, s | median upload of a part, s |
| --- | --- | --- | --- | --- |
| 1 | no syncs | 30.2 to 35.4 | 0.08 to 0.09 | 1.06 to 1.09 |
| 1 | syncs, as before | 40.3 to 44.6 | 0.99 to 1.08 | 2.45 to 2.48 |
| 1 | syncs, and copies in chunks of 512 KiB (5f09f6dd) | 34.4 to 39.9 | 0.09 to 0.16 | 1.84 to 1.90 |
| 2 | no syncs | 25.4 to 26.0 | 0.04 to 0.06 | 1.06 to 1.07 |
| 2 | syncs, and large chunks | 25.4 to 27.6 | 0.07 to 0.13 | 1.06 to 1.50 |
| 2 | that, and receiving while a batch is written (c8f30429) | 25.3 to 27.5 | 0.05 to 0.13 | 1.07 to 1.45 |

Large chunks stay. This is a change of the stand-in, and no gain of the product.

## A wrong guess

Uploads were still slow in the first set, and we blamed the pause in receiving while a batch is written. Overlapping the two gained nothing, and was taken back. What is left follows the machine's load.
Downloads still change threads for each small chunk, since larger ones would take memory for each of many thousands of streams. That may be the rest (reasoned, not tried). No fleet was measured.
