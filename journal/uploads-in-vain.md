# Uploads in vain

[The terabyte on 500 machines](a-terabyte-unattended.md) threw away 84 GB of uploads, and its `gen` buried one machine. This goes on from [The price of a second try](the-price-of-a-second-try.md).
*The old build* is e5cedd5a and *the new* 73b28c7e. All figures are measured, on 32 cores that other work kept at a load of 30 to 400.

## Both still happened

`benches/slow_member.py` starts twelve stores that keep two copies, and 32 workers of 2.5 MiB/s. One store's traffic passes a relay of 1.5 MB/s each way. An upload is *in vain* if it has over 64 KiB and is not stored.
With the old build, `gen` of 600 MB sent 737 MB in vain. In another run one file was sent 16 times. The log of requests showed these causes:

| cause | what is done now |
| --- | --- |
| A worker of `gen` keeps no record, so it cannot say that it is jammed, and cannot be stopped. When it was late it counted as dead and not as slow, so the bounds on a sort's copies never applied. Each copy got a backup too. | Only the first worker at a file is copied for being late. A later one has a minute, which doubles each time, and no backup. |
| An upload's count of hedges began again whenever its first try moved. A slow store takes bytes in bursts, so each pause brought a new body. And one won read in 30 s kept the waits between hedges short. | A large upload gets one hedge, and another only after a whole time limit of silence. |
| Two bodies at one slow store end together. If the second was a moment earlier, that passed for a stall, and earned more hedges. | A win after a long wait counts as a queue. |

The last two rules are dropped where many requests stall. Dropping a try saves little: on loopback 5 to 6 MB of it were in buffers, and the store worked on those for up to two minutes more.

## `gen`

400 MB in files of 10 MB. For each seed the old build ran and then the new, with the same names.

| seeds 1, 2, 3 | old | new |
| --- | --- | --- |
| seconds | 96, 334, 352 | **53, 212, 98** |
| MB in vain | 84, 1,018, 950 | **30, 489, 200** |
| MB that the slow store took in | 142, 499, 529 | 78, 317, 147 |
| the fullest disk, over the median | 2.1, 15.8, 5.0 | 1.5, 8.3, 2.3 |
| seconds with no thin link | 8.0, 8.1, 8.0 | 8.0, 8.0, 8.0 |

The storm is bounded, and not gone. A file can still have two workers with two tries each, and a worker gives up after 75 s of silence.

## `sort`

600 MB in two passes, with the link thin from the first part on. Parts have 0.4 MB. Every result passed `verify --input`.

| seeds 1, 2, 3 | seconds | MB in vain |
| --- | --- | --- |
| old | 219, 207, 204 | 58, 77, 59 |
| new, in which [parts also leave slow names](late-checks.md) | 208, 241, 212 | **31, 51, 28** |
| old with no thin link, at a load of about 40; of about 240 | 23.2, 21.6, 22.5; 44, 44, 48 | 0 |
| new, likewise | 22.2, 22.3, 22.2; 54, 49, 51 | 0 |

**The sort wastes about half as much, and is no faster.** Its slow store takes in about 220 MB with either build, which is 150 s. It stores each part twice, as a piece and when that is completed, and most bytes in vain went to other stores.

The commit "Experiment: one hedge for a large upload" has the second rule alone, so far as a sort is concerned. A program whose path contains `X_DROP` also drops a hedge that is silent too.
For seeds 2 and 3 the three ran side by side, and for seed 1 the old build ran earlier.

| seeds 1, 2, 3 | seconds | MB in vain |
| --- | --- | --- |
| old | 152, 180, 189 | 67, 81, 183 |
| one hedge | 205, 177, 187 | 46, 57, 65 |
| one hedge, which is dropped | 185, 162, 188 | 28, 52, 86 |

Dropping shows no clear gain, and would lose the only live try where the first has hung. It was left out. The third rule was not measured by itself.

## Two targets for a slow cloud

150 MB in three passes on 64 workers of 256 KiB/s, with new uneven keys in each run. Each job ran beside its calm twin, and the builds side by side. Every result equals a stable sort's.

| | calm, s | with the fault, s | worst | target |
| --- | --- | --- | --- | --- |
| 20% of requests hang for 30 s, from the second pass; old | 42, 42, 62 | 104, 145, 119 | 3.4 times | |
| the same, new | 41, 43, 67 | 126, 111, 123 | **3.1 times** | 2, missed |
| Invoke fails for 10 s, from 70% of the first pass; new | 40, 40, 60 | 48, 49, 74 | **14 s more** | 15 |

Those ran at a load of 30 to 70. In six earlier runs of the new build, at 100 to 415, hangs cost 1.6 to 3.0 times. Invoke's failure then cost 3 to 10 s in five, and 24 s in one.
Every job had one driver. The one run of 83 s in [the last entry](the-price-of-a-second-try.md) was not repeated by either build, and where the time goes was not traced again.

## Wrong guesses

- I took the workers' hedges for the main cause in `gen`. The experiment, with a longer wait for a second worker's reply, sent 689 MB in vain against 737 (one run each). Most copies came from idle slots, which that wait did not cover.
- A large upload was also to keep its place through time-outs for a quarter of the patience. A worker's patience is 75 s, so that never applied.
- With strictly one hedge, an upload whose two tries both hung kept its place until its patience ended. A new test showed it. Now a third try follows within 50 s, where it took 5.

## What is left

- The first hedge stays. A store that is behind and a request that has hung look alike until a second try has been made.
- The stand-in keeps the bytes of an upload whose client left while they were being copied, until an audit finds them. That is most likely the fullest disk above (from reading the code, not mended).
