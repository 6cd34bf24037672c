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
