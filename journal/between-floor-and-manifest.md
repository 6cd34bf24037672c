# Between the floor and the manifest

Simulated with `--kill 1% --slow 1%`, at e173f5a8 and on seeds from 701, unless marked. **Every target here is missed.**

| job | target | result |
| --- | --- | --- |
| 10 TB of clicks | 156 s | 162.3 to 165.0, on six seeds |
| 10 TB, random | 205 s | 218.3 to 220.9 |
| clicks, and 20% of workers vanish | 1.3 times the calm job | 1.26 and 1.32; a third seed's simulation was cut off |
| 100 GB | 9 s | 12.4 to 13.5 |
| 1 GB | 3 s | 3.4 to 5.8, on 16 seeds from 1 |
| `4GB-mission` (measured) | 40 s | 45.3, 46.0, 46.7; in turn with it, 2821d66b took 44.5, 43.1, 46.1 |
| 100 TB | 320 s | not run |

## 10 TB of clicks

Seed 2 of 0.10.0 took 161.9 s, where the links need 145.1. These are the others, from the log's starts and ends:

| seconds | the average slot |
| --- | --- |
| 1.4 | waits for the driver, the listing and the job's record |
| 0.8 | waits for its turn at the input's bucket |
| 1.1 | is in a sorter whose link is idle |
| 1.5 | waits for its batch's last sorter and its cuts |
| 1.0 | is in a middle merger whose link is idle |
| 1.1 | waits for the last middle merger |
| 1.3 | waits for the digests and the last cuts |
| 1.1 | waits for its turn to open 110 groups |
| 2.7 | is in a last merger's first cell or last check |
| 1.5 | waits for the last merger and join |
| 0.9 | waits for the commit |
| 2.4 | is spare, or repeats lost work |

No share is over 3 s, so 156 s needs most of them halved. Seed 1 lost 4 s more to one merger that sent 4 s of its uploads twice.

- Sorters that start a fifth more slowly (`X_READS=1`) gained nothing: 162.8, 162.1 and 163.9 s, against 162.3, 162.5 and 165.0. The hope was that fewer refusals would end a batch's sorters together.
- Small first and last cells in a fixed share for each last merger aim at the 2.7 and 1.5 s. They are still reasoned, and not built.

## Workers that vanish

The loss is in rounds at the end of each pass, and a round lasts until a record is missed. In a fleet of 2,000, records were at least 5 s apart even for a span of 3 s.
While a tenth of all workers are lost that floor is now lifted, and cells that have been overdue twice keep their backups.

| | seconds | dollars |
| --- | --- | --- |
| before | 215.5, 245.9, 235.9 | 5.90 to 6.09 |
| those backups (`X_LEASE=1`) | 211.4, 235.2, 257.4 | 5.98 |
| **and quicker records** | 204.1, cut off, 217.9 | 6.18 and 6.39 |

The simulation that was cut off had run for 130 s on a busy host, and was not repeated.

## Small jobs

- **1 GB** needs 3.6 s with no fault: 0.9 to start, 0.9 to sort, 0.5 to cut, 0.9 to merge and 0.4 to commit. So 3 s needs a step fewer. The rest is a slow worker that no record shows in time.
  `--tune least_flagging_workers=32` takes the worst of 16 seeds from 5.8 to 4.5 s. It is not the default, since it has not been through the fault tests.
- **100 GB** spends 5.5 s on its 533 links, 0.9 on the start, 1.3 on the last repairs and the commit, and the rest on three passes' edges and barriers. More workers do not help: 1,000 took 12.6 s and 2,000 took 17.0 (0.10.0, one seed).
- **`4GB-mission`** has 31 busy workers, whose links need 37 s. Its simulation adds 1.1 s for the start, about 1 s for each pass's edges, 1.3 s for the barriers, and up to 2 s for each pass's repairs.
  Smaller cells would shorten those, and raise a bill that is already twice its target (reasoned).
