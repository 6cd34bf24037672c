# Input that is nearly in order

A log that is sorted by its time is already almost in order. It still took three passes at 10 TB, and the middle one only copied its runs.
Now that pass is left out when each run overlaps only its neighbours. [The design](../docs/internals/architecture.md#bands) calls such runs a *band*.

## What it gains

**Measured** by `benches/sorted_input.py --case log --gigabytes 2.5` on a quiet machine: 32 workers of 40 MiB with links of 10 MiB/s, `--kill 5% --slow 1%`.
05704c7d and "Leave out the middle pass when runs hardly overlap" took turns on three seeds, and `verify --input` passed every result. The later build has a few other changes too.

| build | passes | seconds | cents, median | GB stored |
| --- | --- | --- | --- | --- |
| before | 3 | 27.5, 28.8, 28.9 | 3.15 | 7.6 |
| with bands | 2 | 21.3, 18.6, 21.5 | 2.32 | 5.1 |

**Simulated** with `--size 10TB --keys sorted --kill 1% --slow 1%` and one seed. The target was 150 s.

| build | seconds | dollars | first pass ends | last pass |
| --- | --- | --- | --- | --- |
| 0.10.0 | 218.5 | 5.45 | 76.6 s | 145.1 to 218.0 s |
| with bands | 151.1 | 3.77 | 76.8 s | 78.1 to 150.6 s |

The target is missed by a second. Each pass uploads for 63.6 s. The other 24 s are the start and the two passes' tails, which every job has.

**0.11.0 misses it by 21 s:** seeds 1101 to 1103 take 171, 167 and 170 s at 73b28c7e. On seed 1102 the first pass ends at 92.7 s, as it does at e5cedd5a, and the last takes the same 72 s as above.
Three late sorters run alone from 82 s. Two are copied at 90 s, and the third never is. A band's cuts wait for every run, where a shuffled job's groups go on without the late ones. [They had begun to pair their splits](bugs/a-sorter-pairs-its-splits-for-good.md), which 0.12.0 mends.

## The options

The middle pass exists because each of 2,000 mergers would read from each of 45,000 runs. In a log, a merger's range lies in some 25 of them.
So the cost is in the cuts, which name a place in every run.

| option | verdict |
| --- | --- |
| chain the runs that do not overlap into one source | Reasoned. One late row joins two neighbours, and real logs have late rows everywhere. |
| deal the runs out to a few chains in turn, so that neighbours are in different ones | Reasoned. Equal keys go by source, so the sort would not be stable. |
| keep the cuts as they are, over all runs | Reasoned. A cut would take 800 kB, and every cutter would read every index. |
| **a cut lists only the runs around it** | **Built.** A merger narrows the stage to the runs of its span, and the rest of its code is as before. |

The runs around a cut follow from the splits' sizes and one number, the *overlap*: how many later splits can hold a key less than one of an earlier split.
Each split reports 32 bytes of its first and last keys. Keys that differ only after that are taken to overlap, which is safe.

The plan is not changed, since a sample cannot rule out one late row. The driver decides from what the sorters report, and holds the stages back until it knows.
A shuffled input shows itself in its first batch, so it waits for nothing. The printed estimate is therefore that of three passes.

## Checks

A property test holds the window around each cut to the exact merge of random runs. The simulator's `ordered` histories have faults and killed drivers, and so does the checker's `merge-of-a-band…`, which compares with a stable sort.
The checker's first run found that the report still counted the pass that was left out.

## What is left

- One row that is far out of place widens the overlap for the whole job. Past what a merger can open, the job takes three passes, as before. An overlap for each cut would confine that.
- So does input in reverse order, or in files whose names are not in the order of their keys. Sorting the splits by their bounds would cover both, if equal keys kept the input's order.
- A job with earlier results has no band.
- The audits that find a lost run early do not cover a band. Its merger finds the loss.
