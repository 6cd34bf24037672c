# A bill that does not depend on replies

## The problem

At 11ae44f a worker's requests came from its reply, and its time from the driver's clock. After one killed and one
interrupted driver, a job reported 46% of its GB-seconds and 61% of its reads. With swallowed replies it reported 3.4 times
too much. `--max-cost` acted on the same figure.

## Options

| option | why not |
| --- | --- |
| save each launch before invoking | a round trip before every invocation, and it says nothing of how the worker went |
| ask CloudWatch | minutes late, another permission, and no count of store requests |
| **settle from the attempt records, which the scheduler needs anyway** | |

Only the last was built. Each record repeats its launch (kind, cells, memory size, start), so it can be billed even if its
driver died before saving it. Before the clean-up deletes the records, what they add goes into pages under `_job/`. Each
writer has its own page, so no driver rewrites another's session, and a driver that was only asleep loses nothing.

A session lists its running attempts only up to 256. Beyond that, a following driver takes the leader's own total. `status` did too, until
[that proved stale](judging-handovers-and-limits.md#what-failed-next).

## What has to be estimated

A killed worker's last moments are in no record. Its time comes from the driver's clock, and its requests are interpolated
from its last record towards those of the workers of its pass that finished. Three guesses about silent workers were wrong.
The figures are of the simulator's billed histories (10 GB, 32 workers; up to 20% each of kills, slow workers, 30 s pauses,
and cut and swallowed replies), which allow 5%. The scheduler changed between the rows too.

| rule | commit | result |
| --- | --- | --- |
| a worker runs until the driver hears otherwise | f5908a6 | 15 of 100 histories miss. A death that the laptop slept through is billed up to 2.8 times over. On real processes with `--vanish 10%`, 31 GB-seconds were reported for 20. |
| a silent worker is billed to its last record | 4a77a54 | 19 of 100 miss, all too low. In history 43, workers were still frozen when the job ended: 367 for 421. |
| **a silent worker is billed as earlier silences turned out** | 3995548 | 9 of 200 miss, by 5 to 7%, and all of those have pauses. |

What is left cannot be known when the command ends: a frozen worker and a vanished one look the same until one wakes.

The third wrong guess was to free the slot of a dead driver's worker as soon as its record was stale. The checker then saw
12 workers under `--workers 8`. Such a worker now keeps its slot for the minute that the scheduler allows its own. The
price is that a resume waits up to that long if the workers died together with their driver.

## Measured on real processes

The checker's `bill-*` and `cost-limit-*` scenarios sort 60 MB on 8 workers. These are the reported figures over the logs', from
the least to the most of all the commands in a scenario's trials. The build was 5b0ffe6 with the label's seal of 4cb21df.

| scenario | trials | GB-seconds | requests |
| --- | --- | --- | --- |
| calm, several sizes, arm64, cold input | 12 | 0.993 to 0.999 | 0.998 to 1.000 |
| 30% of replies cut, or swallowed | 8 | 0.984 to 0.998 | 0.998 to 1.001 |
| 10% killed | 4 | 0.988 to 0.998 | 0.959 to 1.005 |
| a killed and an interrupted driver | 8 | 0.981 to 0.995 | 0.958 to 0.998 |
| three such drivers, with kills and lost replies | 6 | 0.984 to 0.992 | 0.964 to 0.994 |
| `--max-cost`, with every reply cut twice | 4 | 0.985 to 0.994 | 0.963 to 1.000 |

No trial ran more than 8 workers at once. The requests err low, for two reasons. A merger that was killed after 0.15 s had made
all its 26 openings and written no record, and an even pace credited it with one. Since 6b08353 it is billed for half. And a
killed driver's own requests since its last save are lost.

I first took the second for too small to matter. The next 18 trials had one that missed: a driver was killed just before its second
save, and `status` gave 176 of 193 requests. So a driver now also saves whenever its unsaved requests reach 2% of the job's. Saving
more often on a timer would have spent the laptop's link on large jobs, where 2 s are nothing.

| scenario, with early saves | trials | GB-seconds | requests |
| --- | --- | --- | --- |
| a killed and an interrupted driver | 24 | 0.970 to 0.994 | 0.983 to 0.999 |
| three such drivers, with kills and lost replies | 24 | 0.974 to 0.998 | 0.960 to 1.009 |

Simulated, as the mean of 20 seeds, 10 GB on 32 workers went from 14.45 to 14.54 s and cost 1.8% more, and 100 GB on 250 from 25.40 to
25.24 s at the same cost. One seed of 10 TB did not change at all.
