# The planner: each lever's gain, and the forecast

All figures are simulated, with 1% of invocations killed and 1% slow. A plan was forced by a patch that was not committed,
which read the planner's choices from the environment. Seeds alone move a 10 TB job by up to 3 s, so a smaller difference
between two rows means little. [The simulator's page](../docs/internals/simulation.md) has the current figures.

## The problem

At 11ae44f, 10 TB took 276 s and $15. It paid for 2 GiB in passes that used a quarter of it, and planned as if clicks did
not compress. Three passes need 191 s on the links, so 85 s went elsewhere.

## The levers, one at a time

These are means of 2 seeds at e00130b. In each table only the named choice differs, with the sizes that follow from it.

**Each pass's memory.** The link is the same at any size, so a merger needs only enough processor and room for two cells.
A sorter's memory sets the size of its runs, and so both fan-ins.

| sort, merge, merge (MiB) | runs | seconds | dollars |
| --- | --- | --- | --- |
| 2,048, 2,048, 2,048 | 11,880 | 266 | 15.54 |
| 2,048, 640, 512 | 11,880 | 263 | 9.12 |
| **1,536, 512, 512** | 15,840 | 264 | 7.51 |
| 1,024, 512, 512 | 25,740 | 280 | 6.26 |
| 512, 512, 512 | 49,500 | 325 | 5.36 |

It costs elsewhere: a pass of a new size finds no warm workers, and beyond the first 1,000 it gets 100 a second. One
bucket's reads are slower than that. With scratch buckets it is about 2.5 s for each change of size.

**The codec**, for clicks. Random records are not compressed, and pay only for the sample.

| codec | workers (MiB) | seconds | dollars |
| --- | --- | --- | --- |
| none | 1,536, 512, 512 | 264 | 7.51 |
| LZ4 | 1,536, 1,280, 512 | 236 | 7.47 |
| **zstd** | 1,536, 2,048, 512 | 227 | 7.78 |
| zstd, larger runs | 2,048, 2,048, 512 | 226 | 9.14 |
| zstd, four passes | 1,024, 2,048, 2,048, 512 | 229 | 8.39 |

Only the middle pass gains, since the first must download plain records and the last must upload them. It is then bound by
its processor, at 25 s, which is too short to hide its openings. With the earlier costs of zstd, 1.8 and 0.6 s a GB, four
passes won, at about 220 s for $7.55. Those had been measured on a faster processor than Lambda is likely to have, and were
replaced by 3.5 and 0.8 s.

**Scratch buckets.** Eight of them alone, with the same plan, took 264 s to 233 s at the same price. A plan made for them has
smaller sorters and wider merges: 231 s for $5.54, with 1.4 million reads in place of 0.9.

**arm64** alone takes $7.51 to $6.30. The simulator gives it the same processor, which nobody has measured.

## The ends of passes

A count of busy slots over time showed the same thing at the end of each merge pass: most spans ended, and then about 300
spans of one cell ran for 8 s more. Six of those would meet a fault, at the worst moment. The cause was that spans were cut
for the congestion controller's *rate*, which swung between 4,000 and 8,000 reads a second, while the store delivered 5,000.

| change | gain | what it cost |
| --- | --- | --- |
| **cut spans for what the store has delivered** (c6bf885) | 10 TB: 279 to 270 s | nothing seen |
| **a margin on the horizon, wide if the store paces the starts** | 10 GB: 9.4 to 8.6 s; 100 GB: 22.1 to 21.4; 1 TB: 65.8 to 63.7 | some slots go unused; no gain at 10 TB |
| a margin of 4% or 8% in every pass | 10 TB: 270 to 269 and 271 s | not kept |
| a horizon that never moves closer | 1 TB: 64.2 to 62.5 s | 10 TB: 270 to 273 s, since it keeps the worst of noisy estimates; not kept |
| **one spare slot in 100, and not in 50** (ef85bf7) | 10 TB: 269.3 to 267.5 s; with 1% vanishing, 284 to 281 | one in 200 gave 269.3 again |
| **two workers for each split of a small job** (ef85bf7) | 10 GB: 10.1 to 8.8 s | a quarter more money; at 100 GB it gained 3 to 10% for 15% more, and is not chosen |

The second workers first took half of a small quota. On a link far slower than the guess, that turned 73 s into 98 s. They are
now used only where half the quota is still left over.

## Between passes

| change | gain | what it cost |
| --- | --- | --- |
| **cut shards sized by their reads, on the largest worker** (67fff89) | 850 runs in one merge: 159 to 140 s, and 49,000 to 12,000 reads | nothing seen |
| blocks of merged cells a quarter the size | none: 269.4 to 269.3 s | larger digests; half the size was kept, by calculation |
| **memory kept for sips** (ef85bf7) | few keys, streams closed after 5 s: 369 to 266 s | cells of 180 MB and not 210 |

## What did not help

The middle pass opens 360,000 streams, and slots stand idle for about 10 s while it does. Groups that end sooner would let
it begin sooner. But a worker that sorts for 30 s supplies only 30 s of merging, and then wants 100 s. Every way of
staggering the sort otherwise lost more to second spans than it gained, each of which waits for a first run again:

| 10 TB | random | clicks |
| --- | --- | --- |
| **as it is** | 264 s | 231 s |
| no sort span over 55% of a share | 283 s | 242 s |
| no sort span over 35% | | 251 s |
| very short spans for the first batches only | 266 s | 233 s |
| the stagger bent either way | 273 and 274 s | |

Not built: spans that take one split from each of several batches, so that batches complete in waves. On paper that ends the
shortage. But every batch would then have some 200 workers, and so nearly always a fault.

One more fault of the scheduler showed with scratch buckets. When a new size of worker scaled up, Lambda's refusals passed for
other jobs on the quota, and spans were cut for fewer slots. Telling the two apart (aee54a2) gained 0.2 to 2.3 s on each of six
seeds, but nothing on the worst of ten.

## The forecast

The first model weighed cost by a power of 0.1 and took 0.8 processor seconds to move a GB. It chose workers of 1 GiB and
384 MiB, and the job took 342 s for $6.35. Forced plans showed what it had missed: with merges on 640 MiB, sorters of 2,048,
1,536 and 1,024 MiB gave 273, 289 and 303 s, for $9.36, $7.91 and $6.26. Its constants were then fitted by least squares to
about 45 forced plans (0c38063). That gave 83 µs for each read, and 1.35 to 1.45 spans for each worker.

That model added the passes up, and once the scheduler had changed it was 10% too high at 10 TB. It also did not know that
a small sorter takes so long to compress a run that the next one stalls, which cost clicks 14 s at 768 MiB.

The present one (ef85bf7) follows the scheduler. It was fitted to 315 random plans from 1 GB to 10 TB, weighted towards the
fast ones. With about 40 constants the root-mean-square error was 3.5%, and with the 20 or so that were kept it was 3.6%. On
300 new plans, after more changes to the scheduler, it was 4.5%. Fitting again gave 4.0% and some absurd constants, so the
old ones stayed. One constant was set by its outcome and not by the fit: with scratch buckets the planner counts on 60% of
their reads, since at 90% it chose a fan-in of 416, which took 6 s longer than forecast.

Plans are ranked by seconds × dollars^0.12. At 0.07, clicks went to sorters of 2 GiB: 223 s for $9.28, against 227 s for $7.77.

A plan that is best for the assumed link can be poor for another. Where many small files make the store the limit, the
planner took few workers with large runs, which on a link of 10 MiB/s took 1.5 times the sweep's limit. The time on a link four
times slower now counts, by a power of 0.1. Over 60 jobs of the sweep, the worst fell from 1.51 to 1.13 times its limit.

## Where the time still goes

The aims that were missed, as the worst of 10 seeds (3 for four jobs):

| job | aim | reached |
| --- | --- | --- |
| 10 TB of clicks | 220 s | 234 s, and usually 227 |
| the same with 8 scratch buckets | 190 s | 196 s, and usually 190 |
| 1 TB | 55 s | 65 s |
| 100 GB | 17 s | 23 s |
| 10 GB | 7 s | 11 s, and usually 8.8 |
| four 10 TB jobs at once | 900 s | 930 s |

- **Clicks on one bucket** take 227 s where the links and the processor need 155. Both merges wait for the bucket's reads.
- **Four jobs** reach their last barriers at about the same time, and a quarter to a half of the slots idle for 100 s.
- **1 TB** makes 210,000 reads, which is 38 s of the bucket, and none can be made before the first runs exist at 12 s. Forty
  random plans gave 62 s at best, and most gave 65 to 70. With eight buckets it is under 50 s.
- **100 GB** is a sort of 5 s and two merges of 4.5 s, each paced by its openings. The other 7 s are the laptop's round trips,
  cuts and digests, the commit, and a repair at the end of each pass.
- **10 GB** is two passes: 0.4 s to start, 2.6 s to sort, 0.7 s for the stage and the cuts, 3.3 s to merge and 0.7 s to commit.
  A slow worker in the merge adds 1 to 2 s, since it takes a second to notice.

Two designs would remove reads, and neither was built. Mergers could store their spans' indexes together, which would save the
digests' read of every cell: about 5 s at 10 TB. And sorters that hold their chunks compressed would make [larger runs](codecs.md).
