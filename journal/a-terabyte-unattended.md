# A terabyte on 1,000 machines, with nobody watching

## The question

Written before any machine was used. **Does 1 TB on 2,000 workers commit unattended across 1,000 small machines, with a 30% key, 1% killed and 1% slow, while two machines are destroyed and one is made slow at the peak?**
[It stalled on 500, and has never finished on 1,000](across-machines.md). One machine cannot answer it: the job needs 6 TB of disk, and both failures came from what only many machines have.
The target is 1.25 times the simulated time, and a result that passes `verify --input`.

The job is started with `--detach`, and no command runs until the manifest is there. The faults strike at times that are fixed beforehand, from the simulator's middle pass.

Two rehearsals come first. One machine takes the same faults, with members as processes. Then 34 machines of one core show what processes cannot: whether a machine has the processor time for its share of the job and of the tunnels. They also try the scripts.

No more than 500 machines could be had. So each takes twice the share: two cores, 2 GB of the input, and 40 Mbit/s for the slow one, where the rehearsal had one core, 1 GB and 20 Mbit/s.
