# A successor takes up a job from its table of attempts

## The problem

A job of over 14 minutes has several drivers in turn. Each successor listed every intermediate into memory, and then read the stages, the sessions and the record of every running worker.
On 10,000 real workers it started none for 8 to 27 s, and at 1 PB it began no cut for 33 s (simulated). The listing of a year's job would have taken 3 GB, in a function of 2 GiB.

## The options

| option | |
| --- | --- |
| A checkpoint of the scheduler's state, rewritten every few seconds | Reasoned, not built. It is a second stored account of what is done, with its own rules for staleness, and megabytes of writes to the bucket that is busiest. |
| A bitmap of stored cells in each stage's record | Reasoned, not built. Stages are written once, and a bitmap does not say who is running, which was most of the wait. |
| **The table of attempts, which the sessions already store** | Built, 0fc1afb6. A row names an attempt's span and how many of its cells are done, so 70,000 rows describe millions of objects. No record was added. |

The table is a hint. A cell that it lacks is made again, and one that it wrongly holds is found missing by its reader, as any lost object is. The store is asked only about the cell at which a worker ended early.
Parts are always listed, so the commit rests on what it did before.

The standby reads those records ahead, and a copy counts while a listing shows its ETag. That replaced the stored bundle of copies of [an earlier fix](bugs/records-outlast-a-shift.md).
The relay is no shorter for it: what reads ahead is as long as what went.

## What else took the time

Each of these showed only once the listing was gone.

- A successor ramped up as if the job were new, though thousands of its workers were running.
- No reply comes from an adopted worker, so its slot stood idle until the next look at its record. The looks now come ever sooner as its end nears.
- A driver handed over in the middle of a rush of invocations, which its successor then had to find one by one. It now waits for a quiet moment.
- A successor repeated the first driver's checks of the buckets and the input (e56c3e8b).
- Reading ahead in an outage, or under a limit of a few cents, spent what was kept for stopping. Two fault tests found that (95610931).
- A replaced worker's receipts are in its driver's memory alone. After a handover in the last pass, the successor read 27 files of 2.5 GB back, for 28 s. Joins now have the store check them, which a test shows and no large job has yet.

## Figures

| simulated | before | after |
| --- | --- | --- |
| the year on 10,000 workers: from the planned handover until all are adopted | 33 s, at 1 PB | 2.2 s |
| 26 TB on 500 workers, with one handover | 1,589.3 s, $10.46 | 1,582.0 s, $10.28 |
| its reads, and its listings | 1.23 million, 10,812 | 0.95 million, 2,590 |
| 100 TB on 10,000: from a kill to the first new work | | 11.9 s, while OUTPUT refused 95% of writes |

The second column of the 26 TB job also has [smaller workers](a-year-of-clicks.md). The simulator's tests hold a planned handover to 2 s of idleness, and a kill to 10 s.

**A real driver** took over the records of the simulated year at 350 s, as if after a kill: 404,000 cells in its first pass, and 9,975 running workers (`benches/year_driver.py`, one run, under a load of 200 on 32 cores).
It took the duty after 7.9 s, had adopted the workers at 9.1 s, first invoked at 9.2 s, and held 392 MB at most. The later passes have ten times the cells, and were not measured.

**A planned handover on real processes is not shown to be faster.** One pair of runs of `benches/handover.py`, under a load of 260, had gaps of 2 to 50 s with either build, and both results verified. It needs a quiet machine.

## What is left

An adopted worker's death shows only as silence. With a fifth of the workers killed, a slot stood idle for 12.8 s after a planned handover (simulated).
So the aim of 2 s is missed for the slot of a worker that dies, and `a_planned_handover_leaves_no_slot_idle_for_two_seconds_while_workers_die` is expected to fail.
Reasoned, not built: to notice a death within 2 s, every adopted worker would have to store a record each second.
