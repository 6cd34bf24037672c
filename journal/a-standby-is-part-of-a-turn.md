# A standby is part of a turn

[Sixteen sorts that started together on a quota of 32 shared one worker](bugs/jobs-that-start-together-get-one-worker.md). The aim was that they end within a tenth of the time that laptops take.
Short jobs meet it in the simulator from a quota of 64 up. At 32 it is missed, and real processes on a busy machine missed it at 64 and 128 too.

## The options

| option | workers for the first of 16 jobs, of 32 slots | outcome |
| --- | --- | --- |
| Two slots kept for every relay | 1 | The bug. |
| Keep only the slots that drivers use, with standbys for the first eight | 7 | Reasoned, not built. |
| A standby only with a turn, and for the queue's last | 13 | Built. |
| The laptop drives all but a few | about 25 | Rejected: those jobs would not outlive their laptops, and `--detach` would be refused. |
| A waiting driver leaves, and is summoned for its turn | about 26 | Reasoned, not built. |

The last option is the way to the rest, and to most of the drivers' bill. But a sleeping job then depends on other jobs' drivers with no fault at all: if those are all cancelled, nobody wakes it.
`status`, `jobs`, `wait` and every joining command would also have to tell sleep from loss. Even a lone job leaves 3 slots of 32, so it could not bring long jobs within a tenth at that quota.

As built, a job depends on another only once its own driver has died. The *last* relay stands by for the others because it outlasts them: a dead driver's entry holds it back until that lapses.
A job is still lost, until `wait`, if its driver dies and no other relay is at work during the 30 s after its entry lapses.

One threshold is left of two. A command is driven from its laptop if half as many jobs as the quota has slots are before it, where a quota under 256 had allowed only a quarter.

## Measured

`benches/together.py`: 16 sorts of 20 MB, on workers of 128 MiB and 1 MiB/s, with every result verified. The builds ran alternately, three times each, in the order shown.
The old one is a release build of c7448cdb, and the new one a debug build of 1c148cdc's change, which slows its workers: see the rows for laptops.
The machine's load was 100 to 1,000 on 32 cores, and these runs had the lowest priority, so they scatter widely.

| quota | drivers | old: last end, s | new: last end, s | old: GB-s | new: GB-s |
| --- | --- | --- | --- | --- | --- |
| 32 | on laptops | 78, 84, 82 | 85, 89, 87 | 183, 213, 209 | 217, 224, 216 |
| 32 | watched | 292, 310, 276 | 123, 184, 183 | 11,827, 11,798, 11,219 | 3,082, 5,307, 4,473 |
| 32 | detached | 292, 321, 280 | 125, 167, 175 | 11,869, 12,308, 11,313 | 3,159, 4,836, 4,229 |
| 32 | detached, in functions of 30 s | not run | 139, 187, 178 | | 3,582, 5,121, 4,654 |
| 64 | on laptops | 39, 90, 45 | 43, 72, 51 | 184, 522, 211 | 208, 383, 256 |
| 64 | watched | 162, 64, 59 | 69, 163, 61 | 6,899, 2,650, 2,482 | 2,085, 4,473, 1,899 |
| 128 | on laptops | 26, 22, 84 | 32, 27, 68 | 243, 195, 1,009 | 317, 250, 787 |
| 128 | watched | 108, 27, 40 | 56, 34, 134 | 4,269, 1,238, 1,833 | 2,602, 1,451, 5,586 |

At 64 and 128 the noise is greater than any difference between the builds. In the tester's own script, run once at 32, the new build took 94 s where its laptops took 85.

## Simulated

The last of 16 commits, with the new code. The old code took 332 s for the first row, watched.

| quota | each job | functions' limit | on laptops | detached |
| --- | --- | --- | --- | --- |
| 32 | 20 MB | 900 s | 98 s | 119 s |
| 32 | 20 MB | 30 s | 98 s | 151 s |
| 32 | 200 MB | 900 s | 367 s | 596 s |
| 64 | 40 MB | 900 s | 106 s | 108 s |
| 128 | 40 MB | 900 s | 58 s | 54 s |
| 256 | 100 MB | 900 s | 98 s | 88 s |

The last three rows are of short jobs, which leave many slots idle on laptops too. Long ones lose about the share of the quota that their drivers hold (reasoned).

In 44 runs of 6 to 19 detached jobs with no watcher, every job that `--detach` accepted committed. They had functions of 20 to 60 s, and 30 of them had killed drivers, or dropped and late events.
