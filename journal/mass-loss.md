# Telling a mass loss from a straggler

## The problem

One budget, an eighth of the workers in 10 s, covered every replacement. It is there because in an outage, or behind a slow link, all workers look silent.
So when Invoke answered 500 for 10 s, a job lost 44 to 67 s, and with 20% of workers vanishing 10 TB took 1.62 times as long.

The commit "Experiment: rules for a slow cloud, each behind a switch" has each rule under a name in `SKYSORT_RULES`. Simulated jobs have 1% killed and 1% slow, and one seed.

## Workers that vanish

| rule | 1 TB on 200 workers | 10 TB on 2,000 |
| --- | --- | --- |
| calm | 212 s | 223 s, $6.52 |
| `--vanish 20%`, as before | 340 | 362, $7.73 |
| `witness`: no budget, once another worker has stored a later record and the check was prompt | 319 | 362 |
| `slots`: under the quota alone, a slot is free after a whole missed renewal | 286 | |
| `early`: it is free when its worker is replaced | 280 | 301 |
| `witness` and `early` | 245 | 311 |
| **those, and three backups for retries and brief steps** | | **283, $8.13** |

That is 1.27 times the calm job, for 5% more dollars than before. The budget was thought to be the cause. At 10 TB it never ran out: the loss was slots, held for a minute in case their workers were frozen.
Lambda enforces its quota itself, so that caution is needed only under a lower `--workers`. The 301 and 311 s differ by chance.

The log then showed 30 s between the merges with a tenth of the slots in use. A short span had one backup, and one pair in 25 was lost whole, so the last few hundred cells took three rounds of 6 s, and the cuts as many.
More backups cost dollars, so they wait for evidence: a tenth of all workers silent, and at least eight.

Measured: 150 MB in three passes on a quota of 64, which takes 41 to 48 s when calm. With `--vanish 20%`, 6d13babc took 98, 99 and 106 s. With `witness` and `early` it took 64, 64 and 66 s.

## Invoke fails

A 500 may hide a worker, so the invocation kept its cells and its slot, and the driver filled every slot with such invocations.

| option | verdict |
| --- | --- |
| Take a 500 for no worker | `--workers` would not hold. |
| Send the same task again, and let the record choose between twins | Reasoned, not built. Each twin passes `--workers` for a moment. |
| **Replace it without the budget once its first record is overdue, and try one invocation at a time meanwhile** | Chosen. The breaker is bypassed if failed invocations are seen to start workers, as when a proxy cuts connections. |

Measured on the same job, with 500s for 10 s as the merges begin. The two rules were measured only together.

| | 6d13babc | now |
| --- | --- | --- |
| the quota is the limit | 85, 85 s | 50, 50, 52 s |
| `--workers 64` under a quota of 200 | 95 s | 52, 54, 55 s |

In the simulator the slowest of 15 such jobs loses 13 s under the quota.

## What is left

Under a lower `--workers`, vanished workers still hold their slots for a minute. So does a pass's whole first wave, if it is the first to meet the 500s: 69 s are then lost (simulated).
A lone invocation before each wave would find that out, but would cost every calm pass a round trip.
