# Overlapping the passes

All figures are simulated: 10 TB on a cold bucket, with 1% of invocations killed and 1% slow unless it says otherwise.
They are means of 5 or 10 seeds with faults, and one seed without. This page is of the first scheduler, in which every
worker had 2 GiB. Its stagger is still in use. [The planner](planner.md) has later attempts to better it, and the pacing that
the sections on warm buckets and shared quotas describe has given way to [congestion control](../docs/internals/scheduling.md).

## The problem

The first scheduler (5a2e68e) took 330 s without faults and 354 s with them, against 191 s for the links. Its timeline
showed merges starting over 110 s in each pass. A merge writes nothing until its streams are open, and 2,000 merges of
fan-in 160 need 65 s of the bucket's reads. Part of the wait was a bug: the pace was cut after a throttled report and
hardly ever raised again.

## Barriers against overlap

| | no faults | faults | 256 partitions, faults |
| --- | --- | --- | --- |
| a barrier after each pass (32b3d52) | 298 s | 315 s | 273 s |
| each group merges when it is ready, but all end together | 285 s | 293 s | |
| **early groups are cut short, so they end one after another** (b462f52) | 268 s | 273 s | 248 s |

With barriers and the best fan-ins for them (119, then 116) it was 310 s. On 32 workers the barrier costs nothing without
faults (94.6 s against 96.0), and 107 s against 104 with 5% of each.

Staggering is limited by supply: a worker that is free early wants a longer merge than its short group can give it. Fixed
deadlines for each group were tried in 20 shapes, from 276 to 342 s. None beat a simple offset from the common horizon.

A wrong guess was that the digests between passes cost nothing. They read 47,000 indexes, which is 9 s of the bucket, all
at the barrier. The middle pass is staggered too for that reason.

## Merging only part of the runs

Runs that skip the middle pass save their bytes one pass, but every worker of the last pass must open each of them.
This was built in the simulator only (daa2ad7).

| runs that skip it | last fan-in | no faults | faults | requests |
| --- | --- | --- | --- | --- |
| **none** | 86 | 265 s | 273 s | 0.97 M |
| 35 (0.3%) | 120 | 273 s | 284 s | 1.06 M |
| 196 (1.4%) | 280 | 315 s | 333 s | 1.49 M |

With 256 partitions it was 263 s against 249 for 35 runs, and for 196 most seeds gave no figure within two minutes of
simulation. The runs of a group share a folder, and so a partition.

## A warm bucket

The plan assumes a cold bucket, and pacing for one wasted over 20 s on a warm one. Raising the pace whenever a brief step
met no refusal overshot on a cold bucket, because the refusals came seconds later. Now the pace is raised only if reads
were served that one partition could not have served. That made the warm case worse at first (269 s), since all of one
group's merges fell on one folder. With a limit for each folder as well it is 248 s.

## Four jobs on one quota

Each job paced for the whole bucket. Openings queued, workers looked slow, spans shrank to one cell, and that made more
openings; the simulation did not finish. Two kinds of feedback were tried and dropped: holding merges back while many had
stored nothing, and while the driver's own listings were slow. Neither ended the collapse in every seed. What worked is
simpler: a job takes the same share of the reads as it has of the quota, and keeps its spans long, since a slot that it
leaves free goes to another job. All four ended in 900 to 933 s over ten seeds. Three later changes that had nothing
to do with sharing moved the worst seed to 950.2, 948 and 943 s, so the goal of 950 s is met only within noise. The links
alone need 764 s.

A single job beside a heavy reader that is not on its quota has only the weaker signal of late merges to slow it down.

## Stages did not bring the barrier back

Merges are now decided as the job runs, but [one batch at a time](stage-records.md), so a batch is still merged while others
are sorted. Only the last pass waits for everything before it.

## Why not 200 s

Three passes need 191 s. The listing, the scale-up and the manifest add 10 s, before any worker waits for anything. Two
passes would need over 10 million reads, which is half an hour. With three, the two fan-ins must multiply to the number of
runs, and larger runs leave the link half idle for longer; see [cell and run sizes](cell-and-run-sizes.md).
