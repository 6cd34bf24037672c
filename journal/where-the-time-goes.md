# Where the time goes

## The question for many machines

Written before any was used. **With workers of the real size and the main job's load on each, where do the seconds between the links' floor and the manifest go?**
One machine feeds about eight links of 75 MiB/s. With so few workers a fault of 1% seldom strikes, a pass has no tail, and a merger has a tenth of its real sources.

The whole job does not fit: it stores 26 TB at its peak, and the largest cluster to be had has 1,000 disks with 24 GB free on each.
A link of 75 MiB/s and its share of the store take about three cores, so its 2,048 cores could feed a third of the 2,000 workers.
We take 250 machines of four cores, for 1.25 TB on 250 workers. That is an eighth of the job, with the same 5 GB for each worker. The machines' budget then allows one run before the speed work and one after, and leaves half for the terabyte on 1,000 machines.
Eight machines rehearse it first.
