# Seven more bills that missed by 5 to 8% (open)

I looked for one cause, and found a fault of the checker and three things that the store does not show.

| where | cause | now |
| --- | --- | --- |
| `cost-limit-under-cut-replies@packed` 7200, and `@csv-gzip` 7201 | The checker counted the requests of a second `sort` that had nothing to do. The docs leave those out. Cut replies had no part in it. | The checker is mended, by a4c8019a. |
| `bad-rows-outlast-their-drivers` 81003 | Likely workers that die before their first records, with no driver awaiting their replies. That seed passed three times since, but such faults give the same 94% in the simulator. | `unwatched_workers_that_die_before_their_first_records_are_billed` is expected to fail. |
| billed 8300000194 | Workers that were still frozen at the job's end. | As [before](bills-that-missed.md). |
| relayed-billed 9200000034, which is 6% high | Two drivers that die together pass for an outage. | `two_drivers_that_are_killed_at_one_moment_are_billed_only_until_then` is expected to fail. A driver whose death its laptop heard is now billed as dead. |
| relayed-billed 9300000142 and 9300000203 | Not traced. | They pass after 6ed17709, but any change of timing draws other faults. |

Of 200 new relayed-billed histories from 9500000000, all pass (simulated).

## Nineteen more

These are of 2,000 histories of each family from 9420000000, by their last four digits (simulated). Each row and each driver's line
was set beside its function's true life. The last section says which remedies were built.

| histories | what the trace shows | remedy |
| --- | --- | --- |
| billed 0056, 0371, 0380, 0483, 0514, 0702, 0807, 1067, 1334, 1733 | Four to eight workers are still frozen when `sort` returns, and no driver has seen one thaw. Each lacks about 4 GB-seconds of 300. | Only waiting: see below. |
| relayed-billed 1653 | Eighteen workers are frozen at the end. Sixteen thaws against 41 deaths credit most with 8.5 s of their 30. Three more were frozen until their time limit. | Waiting, or a better estimate. |
| 0146, 0240, 0886 | A driver is frozen in its first 0.4 s, wakes, and leaves no line for its 30 s. Likely it knows no job, so `sign_off` stores nothing. 0240 and 0886 have other frozen drivers too. | Look for the job before signing off. |
| 0121, 0718 | A driver wakes 6 to 7 s before `sort` returns, and ends just after. The bill has its line from before the freeze. | Store the line on waking. |
| 1801, 1982 | A driver wakes within 0.1 s of its time limit, and no new line is stored. | A watcher that invoked it could time its end. |
| 1530, which is 9% high | A driver that was killed after 3.7 s is billed as cut off for 60 s. There was no outage, but a laptop slept for an hour. | Let other drivers' later lines rule out an outage, as workers' records do. |

No estimate can mend the first row. Let those workers vanish at the moments when they froze. Up to the return of `sort`, every record and reply is the same.
In 0483 the true bill is then 295 GB-seconds instead of 327, and no figure is within 5% of both: it would be at most 310 and at least 310.6.
In the other nine such a figure exists, but only by billing vanished workers for time that they never used.
Waiting would tell the two apart, at up to a minute for each command with a silent worker.

## What was built

| remedy | histories that it mends (simulated) |
| --- | --- |
| Other drivers' lines rule out an outage. | 1530, and 9630000710, which was 13% high |
| A driver that wakes and knows no job looks for one before it signs off. | 0146, 0240, 0886 |

[Waiting for silent workers, and a guess for them](../silent-workers-at-the-end.md), were built and taken back. Nothing yet times a driver that wakes just before its limit. Relayed-billed 9720001551 has 94.8% of its reads, and was not traced.
