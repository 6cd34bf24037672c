# Workers that fit the processors they find

## The problem

The planner sizes workers for a Zen 5. With `--limit-cpu --cpu-speed 50%`, 10 TB of clicks took 242 s and not 168 (simulated), unless the user had run `doctor`.
The first pass is one span of a minute for each worker, so sizing only later spans would leave half of that loss.

## Options

| option | verdict |
| --- | --- |
| time some work on a worker before planning | It predicts TLS and the kernels only roughly, and one slow host would size the whole job. Reasoned, not built. |
| compare a record's processor time with the size's share | A host can give less than its share, as the stand-in does here. And records come every 10 s. Reasoned, not built. |
| start a few larger workers, and compare | Every job would pay for them, and the others hear of the verdict only at their next record. Reasoned, not built. |
| **a worker that is behind tests its own processor, and yields** | Chosen. Its reply comes at once, and a job on the planned processors pays nothing. |

The test is one more busy thread for half a second. If the process gets no more processor time than before, it was using all of it. That holds for slow processors and for small shares, and fails for a slow link.

## What it took

Simulated, 10 TB of clicks at half speed, with 1% killed and 1% slow:

| | seconds | dollars |
| --- | --- | --- |
| 6d13babc | 242 | 7.29 |
| the first version, seed 101 | 192.6 | 8.10 |
| spans go out again whole, and sizes have a fifth to spare; seed 102 | 178.3 | 8.22 |
| **as it is**, at ed08e8d1; seed 203 | 167.1 | 7.79 |
| the same with the faster kernels, at a46171bd; seed 304 | 166.9 | 7.57 |

- The first cells to come back were spread over the spare slots, as a repair's are. So 1,978 spans became 4,256.
- A sorter yields before it has finished a run, and so showed a slowness of 1.56 where it was 2. The last pass then got 768 MiB, and needed 826.
- The driver asked the store what each of those workers had stored, and the median restart came at 6.3 s. A worker that yields has said so exactly, and it now comes at 4.7 s.
- Repairs then took some of the freed slots, and eight spans went out whole 30 s late: 189.4 s. A span that has waited 3 s is now divided like any other.
- On four real workers, idle slots stole from workers that were about to yield, while the driver waited for those answers.

In the simulator larger workers cost a little more than they save, since sizes come in steps and a larger one waits for its link part of the time.

## On real processes

`benches/measured.py four-slow-processors --gigabytes 2.5`, alternately, with every result verified. The machine had three to five times more work than cores, and less in each round.

| | seconds | GB-seconds |
| --- | --- | --- |
| 33f789ab | 55.9, 39.5, 32.7 | 153, 109, 93 |
| with yielding, and the other changes of the same commit | 50.2, 28.7, 22.9 | 147, 92, 64 |

A traced run of 3 GB showed all four sorters of 768 MiB yield after 2.1 s, and the later passes get 2,048 and 1,280 MiB. A quiet machine should measure this again.

## Not done

No worker gets smaller when the link is the limit, since a pass's cells are cut to its planned memory. A link that grows with the size is not found either.
