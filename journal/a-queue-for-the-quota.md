# A queue for the quota

Jobs that shared a quota found their parts of it by being refused. All of them ended late, and a small job waited for the
spans of a large one, which last a minute. Figures are simulated, with `--kill 1% --slow 1%` and seed 0, unless they say otherwise.

## What was tried

| clicks | four jobs of 10 TB: first, mean, last | 100 GB during 10 TB |
| --- | --- | --- |
| no queue | mean 704 s, as it was reported for an earlier version | 68 s, from 30 s on |
| tickets; workers stopped as slow ones are | 195, 456, 718 s | 19 s from 30 s on, but 38 s in a job a quarter the size |
| with the three changes below | 183, 431, 680 s | 14 to 18 s, from 3, 100 and 115 s on |
| the same on a later scheduler | 187, 436, 686 s | |
| a 64th in place of the sixteenth in change 3, on a later one again | 175, 425, 675 s | 19 and 18 s, from 21 and 125 s on |
| and five times the spare slots kept for a job's last repairs (dropped) | 175, 425, 676 s | |

One such job alone took 175 s, so four in strict turns would take 700 s and 438 s on average. The rest is overlap: the next job takes each
slot as the last pass frees it. The second row was measured
on top of c78adc7. The commit "Experiment: the queue's first version" undoes the three changes, which were not measured apart.

1. **A stopped worker's cells go back with no look at the store.** The scheduler's usual way asks for each span's next cells by name. For 300 workers that
   was thousands of reads on the laptop's link, and it marked the cells as tried, and so as urgent. The worker's last report says the same for nothing.
2. **The queue's requests have a policy of their own.** They had waited behind those reads until they timed out. The large job then
   forgot the small one, filled the quota again, and stopped its workers again: three times in 30 s.
3. **A long job starts a sixteenth of the quota until it has written its ticket and read the others.** Four jobs that began together had each taken a
   quarter, and a worker learns only after up to 10 s that it is stopped. To wait for the round with no workers would slow every job that is alone.
   With a sixteenth, 10 TB alone went from 174.8 s and $4.81 to 175.2 s and $4.80, and at the end it took 174.5 s. A ticket costs one write and one listing every 2 s.

That was too much for a tiny job. In one of the checker's, with one or two workers on a busy machine, it was a fifth of the writes and listings.
So a job that is alone and leaves half the quota free has a round only every 30 s, until it is refused a worker.
That took those requests from 133 to 13.

## The order

These were reasoned, not built.

- *First come, first served* leaves 100 GB waiting for three minutes.
- *Least work left, exactly,* is unstable. Each driver knows its own progress sooner than the others', so equal jobs both think that they lead. The
  work is therefore rounded to a power of two, and a driver ranks itself by the ticket that it last wrote.
- *Ageing by time spent waiting* makes two long jobs pass each other in turn, and each pass stops 2,000 workers. Age is counted from arrival instead.
- *A fixed deadline from a job's whole size* is stable, but lets a job of half the size stop one that has seconds left.
- *Lending the slots that are idle between two passes* would gain up to 10 s a job. But they are idle for 5 s, and take 10 s to get back.

Arrival is by each laptop's clock. One that is wrong changes the order, and nothing else.

## Why a job that started earlier ended later

Without the queue, a second job of 10 TB that started at 140 s ended at 354.5 s, and one that started at 173 s ended at 349.2 s. (It was 31 s when it
was first seen.) The log shows why. The early job is refused, concludes that it has a few slots, and cuts its spans as long as it may: 1.6 even shares. It does
so just as the first job frees 2,000 slots. The spans that began from 160 to 170 s were planned at 91 s on average, against 69 s for a job alone,
and the pass had to be rescued by splitting them, with 1,900 more tries to invoke.

With the queue, a refusal that other tickets explain changes no estimate. A second job that started at 20 s ended at 345 s, under the first version.

## Without scratch buckets

There is no queue then. Tickets need a place that every job finds and that every user may write, and all that such a deployment has is the
OUTPUTs. Their parent may be outside the policy, and `--scratch-buckets 0` promises that nothing is written elsewhere. The same holds while
the first scratch bucket is dead. A second place would need all drivers to agree on when to move.

So such jobs still share by refusals, and the long spans above were their trouble too. Four jobs of random data on one bucket:

| longest span beside other jobs | seed 0 | seed 1 | seed 2 |
| --- | --- | --- | --- |
| 1.6 shares, at fb35f82, whose page said 930 s | 971 s | 981 s | |
| 1.6 shares, at c78adc7 | 936 s | 992 s | 955 s |
| 1.15 shares, there (`--tune most_shares=1.15`) | 894 s | 908 s | 943 s |
| 1.15 shares only after a refusal, as built | 905 s | 931 s | 909 s |

It costs 1 to 2% more, for the openings. My first guess was a regression since fb35f82, but that version is no faster when it is run again.

## On real processes

`benches/shared_quota.py`, measured once on a busy machine, with 16 slots. A large job alone took 25 to 27 s, and the small one 2 to 3 s.

| | no queue | queue |
| --- | --- | --- |
| three large jobs, a second apart | 53, 67, 78 s | 31, 55, 78 s |
| a small job, 5 s after the first | 22.9 s | 4.8 s |
| delay behind a driver that is killed | 9.6 s | 5.9 s |
| delay behind one that is frozen | 14.3 s | 6.6 s |

Tickets lapse after 8 s. At 10 s, the two delays were 9.1 and 12.4 s. A dead driver's workers still hold their slots until their spans end.
