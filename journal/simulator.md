# The simulator

## The problem

10 TB on 2,000 workers cannot be run here, and a fault that strikes one job in a thousand cannot be waited for. The
planner and the scheduler do no I/O, so they can run in virtual time. The question was what to put around them.

## The design

Workers and drivers are `async` functions on a single-threaded Tokio runtime with a paused clock. That was chosen over an
event queue with explicit state machines, which was not built: a kill is a dropped future and a frozen worker is one that
is not polled, so every fault can strike at every point with no code for it. Each request is simulated on its own.

Until a38a15b the simulator had its own copy of the driver, on the belief that the engine could not run without real bytes. The copy
drifted, and the histories never touched the shipped commit. But the driver moves no records. It now runs as it is, and so do the
request policy, the lease and the uploads. Only the computing part of a worker is a model, and its objects are a size and a marker.

The price is speed: 10 TB takes about 14 s of a core, where the copy took 3. The profile is flat, with a fifth in the allocator, so
it was left alone.

A table is modelled from one stretch of real clicks, which goes through the product's decoders, encoders and codecs. That gives every
size, and lets the driver's survey read real bytes. Only processor times are constants. The stretch is sorted by itself, so it
compresses less than a sorted run of half a gigabyte would.

## Whether it can be trusted

Its first prediction (5a2e68e) was made before any real figure was known to it. It showed needless copies at the end of the
first pass, which the first real runs then showed too. For 10 GB on 32 workers at 10 MiB/s, in seconds:

| | first, simulated | first, measured | later, simulated | later, measured |
| --- | --- | --- | --- | --- |
| 2 passes | 71.6 | 78.1 | 68.6 | 69.8 |
| with 5% killed and 5% slow | 88.0 | 93.0 | 81.0 | 83.3 and 86.5 |
| 3 passes | 104.7 | 104.6 | 96.1 | 95.6 |
| with 5% killed and 5% slow | 127.3 | 119.1 | 104.5 | 105.3 |

The later simulated figures are medians of 10 seeds at 7bc2121. The measured ones are single runs at 3a3211c without faults
and at 538fe38 with them. In between, one measured run with faults took 108.2 s. The simulator had the same outlier in one
seed of 60, and its trace gave the cause ([stragglers](stragglers.md)).

Two first guesses were replaced by measurements: 2.0 processor seconds a GB (4.8), and clickstream at half its size (a fifth).

### Where it was wrong

| seen | cause | now |
| --- | --- | --- |
| On 128 slow workers it made 31,800 reads for a measured 17,000. | A stream that the store closes still delivers what was queued on the store's side. | 192 KiB of that is modelled. It is the one constant that is fitted to real runs. |
| With a million files on a busy store, the driver got no read through for 300 s. | Within one millisecond of virtual time, workers always asked first. | The rate limit is blurred over 10 ms. |
| With a hot key on slow links, healthy mergers were replaced in a loop. | The model's downloads were missing from its reports. | They are counted. |
| Real mergers showed infinite speed, and the model's did not. | Real streams download while others are still being opened. | The scheduler is fixed; the model still opens at once. |
| At 128 KiB/s, 247 of 1,741 real mergers were replaced as silent. | Probably records queue behind downloads. The model lets them pass. | The scheduler adapts; it is not modelled. |

### One seed, several histories

At 73b28c7e, `--size 1TB --kill 1% --slow 1% --keys clickstream --scratch-buckets 0 --seed 1101` took from 54 to 63 s in eight runs. With 16 scratch buckets it repeats exactly.
Three traces agree for 105,629 lines. They part at 39.2 s, in the last pass, over which request for a part the bucket refuses.
The cause is not known. A suspect is the `watch` channel in `crates/store/src/copier.rs`, since tokio wakes its waiters in an order that no seed sets. That was not tested.

## What the fault histories found

With the copy of the driver, one bug: a resumed job gave up on a full quota after 720 s, but the workers of the driver before it can
hold the quota for 900 s. With the real one, in its first 40,000 histories:

| how often | fault | fix |
| --- | --- | --- |
| 2 in 3,000 | Two workers both replaced a misread run. The later one misread too, after the driver had accepted the run, and the job failed for good. | A worker makes a run twice before it writes over one, and the cut checks each split against its stage (d5bf8dc). |
| 4 in 38,000 | A frozen probe was forgotten, so one worker too many ran. | It counts as a straggler. |
| 2 in 40,000 | A check that spanned the laptop's sleep counted the hour twice, and a dead worker kept its cells for hours. | 13f785a |
| 1 in 40,000 | The wait for a record in a storm of 503s doubled with each try, to hours. | 13f785a |
| 1 in 38,000 | The loser of a hedged write landed 10 s later, after the clean-up. | No client can prevent that. The history now lets such writes land before its last `clean`. |

Fencing the replacement with the old ETag was the first idea for the misread. It fails for a split that was read right both times,
since its ETag does not change.

One of 400 longer histories still reports 13% too few reads (billed seed 306, at 429349f). A fifth of its workers freeze, and we take
it that those which wake after the commit make reads that no driver can know of.

Which safeguards the histories can see is in [removing each safeguard](removing-safeguards.md).
