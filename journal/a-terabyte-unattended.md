# A terabyte on 1,000 machines, with nobody watching

## The question

Written before any machine was used. **Does 1 TB on 2,000 workers commit unattended across 1,000 small machines, with a 30% key, 1% killed and 1% slow, while two machines are destroyed and one is made slow at the peak?**
[It stalled on 500, and has never finished on 1,000](across-machines.md). One machine cannot answer it: the job needs 6 TB of disk, and both failures came from what only many machines have.
The target is 1.25 times the simulated time, and a result that passes `verify --input`.

The job is started with `--detach`, and no command runs until the manifest is there. The faults strike at times that are fixed beforehand, from the simulator's middle pass.

Two rehearsals come first. One machine takes the same faults, with members as processes. Then 34 machines of one core show what processes cannot: whether a machine has the processor time for its share of the job and of the tunnels. They also try the scripts.

No more than 500 machines could be had. So each takes twice the share: two cores, 2 GB of the input, and 40 Mbit/s for the slow one, where the rehearsal had one core, 1 GB and 20 Mbit/s.

## The rehearsals

On one machine, `python3 -m tests.promises.members tls-destroy-two-and-starve-one` committed in 79 to 98 s with 0.10.0, and in 79 s with the build of the run (measured). It showed nothing, since its files are small.

The 34 machines ran 0.10.0, with 34 GB on 68 workers. One store was destroyed at 290 s, and one held to 20 Mbit/s. **The job committed unattended and passed `verify --input`, but took 1,359 s,** where the calm job takes 630 s in the simulator (one run, measured).
The median machine was a third busy, and two thirds in the last pass. The job was 99% done at 850 s, and the rest was the slow store:

| what the logs show | what was changed before the run |
| --- | --- |
| A file of 167 MB has one name, so its 16 pieces, its completion and its check all wait for one store. One file took 400 s. | [A default file takes at most 16 s of a link.](late-checks.md) |
| Nearly every piece there was sent again after 17 s, and the second try lost. Completions were given up after 24 s. | [A costly request is repeated only after as long as it would take.](the-price-of-a-second-try.md) |
| The worker at that file kept its later cells for eight minutes, and joins there were each copied twice. | [Copies stop when they lose, and a jammed worker is relieved.](an-uneven-store.md) |
| 284 intermediates were made again, for about 135 that were lost. | Nothing. |

## The run

**It committed unattended, in 1,126 s for $14.55, and passed `verify --input`.** The simulator gives 700 s and $11.31 for the job without the lost and slow machines. That is 1.61 times, so **the target of 1.25 is missed.** The links need 572 s.
This is one measured run of 4adb6287, on virtual machines whose speeds differ up to twofold. That build had a draft of the race of tries, and [no file that moves away from a slow name](late-checks.md).

| seconds | what happened |
| --- | --- |
| to 211 | The first pass kept 1,988 workers busy, as simulated. The merges began without a stall. |
| 318 | Two machines were destroyed, and one was held to 40 Mbit/s. |
| to 515 | The middle pass, which the simulator ends at 434 s. About 2,000 audits ran, and 450 intermediates were made again. Most slots stood empty for its last 50 s. |
| 841 | The driver handed over at its time limit, with a silence of 0.2 s. No driver was deposed. |
| 850 | The last pass was nearly done. |
| to 1,099 | About 200 workers were still sending parts. An upload of 23 MB then took 59 s in the median, where its link needs 9, and more were given up than succeeded. |
| 1,126 | The manifest, of 43,560 parts. First, 88 that had no receipt were read. |

### Where the time went

Shares are of all 2,000 slots, as in [the earlier tables](where-the-time-goes.md). A pass's tail includes its repairs, which ran during later passes. The two destroyed machines' logs are lost.

|  | sort | middle merge | last merge |
| --- | --- | --- | --- |
| first start, s | 7.0 | 211.1 | 514.6 |
| half, 90%, all had finished, s | 211.1, 375.7, 500.9 | 465.6, 499.5, 870.4 | 841.9, 959.9, 1098.5 |
| the long tail, s | 125.2 | 370.9 | 138.6 |
| GB in the busier direction; the other | 1006; 1003 | 1110; 985 | 1242; 1034 |
| sending: the link's busier direction is full | 87.8% | 47.5% | 49.8% |
| waiting for a first read, or for a first cell to upload | 3.0% | 5.3% | 4.9% |
| waiting in mid-span for the processor | 0.0% | 0.0% | 0.0% |
| waiting in mid-span for a store that refused or failed | 0.3% | 0.5% | 6.5% |
| waiting in mid-span for other reasons | 0.7% | 1.3% | 3.4% |
| waiting for a last upload, checks and records | 0.8% | 20.7% | 4.5% |
| made slow by a fault | 0.1% | 0.1% | 0.8% |
| cuts, digests and other brief steps | 0.8% | 0.6% | 1.5% |
| no worker in the slot | 6.5% | 23.9% | 28.7% |
| computing meanwhile, of a worker's share of a processor | 13% | 12% | 10% |
| why the last were last | 210 took over another's work | 209 took over another's work; 2 had more work; 2 struck by `--kill`; 1 ran slower; 1 struck by `--slow` | 238 took over another's work; 5 struck by `--slow`; 2 ran slower |

The median machine was 42% busy, and the busiest 83%. The driver took 232 MB. Workers read 1.14 times what the passes need, and 84 GB of uploads were thrown away.

### What follows

- **The last 280 s are most likely the slow machine's.** It holds a copy of about 175 parts, or 4 GB, which is 800 s at its rate. That fits the number of stuck workers, though their names were not traced to it.
  A part of one piece has one name, so nothing can route around that store. Streamed files now begin again under another name, and [so do these parts](leaving-a-slow-name.md).
- **Uploads there were given up and sent again,** which spends the slow store's rate on bytes that are thrown away. [That is now bounded.](uploads-in-vain.md)
- The barrier before the last pass came about 80 s late. In the simulator [the repairs explain under a third of that](repairs-at-the-barrier.md), and a slow store can explain the rest.
- The simulator cannot lose a machine or slow one in mid-job, so the 700 s leave those faults out.

### What else differed from the plan

- **`gen` buried one machine.** After 380 s it had 22 GB on its disk, five times its share, in over 200 files of the input's size, and 75 workers had not finished. The likely cause is repeated uploads to a store that answered late.
  We destroyed it, and `gen` ended a minute later. So the job ran on 499 machines, and the sort was not touched. `gen` had no bound on such a storm that held here, and [now has one](uploads-in-vain.md).
- Each machine sent every other a datagram each 20 s, since these machines delay the first packets between two that have been silent. That may be why the merges did not stall, as they did on 500 before. Nothing shows whether it was that, the second core or the product.
- The slow machine had its rate back for `verify`.

To repeat it, with [the steps for a fleet](../docs/internals/scale.md#across-machines): two launchers of four cores come first in the list, and then 176 stores that run no workers, since they vote.

- `serve`: `--tls --plain-workers --concurrency 2592 --scale-up 1296 --link 75MiB --link-per-gib 6990506 --kill 1% --slow 1%`
- `gen`: `--size 1TB --file-size 100MB --keys hot --workers 2000 --memory 384MiB --worker-link 2621440`
- `sort`: `--passes 3 --workers 2000 --memory 384MiB --worker-link 2621440 --detach --log FILE`
- simulated: `--size 1TB --input-file-size 100MB --keys hot --passes 3 --workers 2000 --concurrency 2592 --memory 384MiB --link 2.5MiB --worker-link 2.5MiB --kill 1% --slow 1% --laptop-gone-after 20s`

The rehearsal took 23 core-hours, and the run 720.
