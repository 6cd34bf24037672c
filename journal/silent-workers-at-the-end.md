# Billing workers that are silent when their job ends

Ten of 2,000 billed histories from 9720000000 gave 5 to 7% too few GB-seconds. In [earlier such misses](bugs/bills-that-missed-under-relays.md) a few
workers were still frozen when `sort` returned. No driver had seen one thaw, so each was billed as dead.

All figures are simulated. The 27 misses are those ten, seven from 9630000000 and ten from 9420000000. Neither option changes anything before the
job's end, so the seeds draw the same faults.

| option | of 27 misses, mended | price |
| --- | --- | --- |
| after the clean-up, wait up to a minute while silent workers could add 4% | 27 | see below |
| guess 15 s for each, and at most 3% of the job's time for all | 19 | up to 3% too much if all are dead |
| **neither** | 0 | the known issue stays |

## Waiting

The commit "Experiment: wait after the manifest for workers that may be frozen" has it. Only a driver on the laptop waited, since one in a function is paid
for its time. Each row has twelve seeds.

| job | faults | seconds to the manifest | sorts that waited | seconds after it, in those |
| --- | --- | --- | --- | --- |
| 60 MB, 8 workers | none, or `--kill 10%` | 10 to 13 | 0 | |
| | `--vanish 10%` | 10 to 24 | 9 | 51 to 61 |
| | `--kill 10% --swallow-reply 30%` | 16 to 76 | 6 | 41 to 61 |
| | `--pause 10%`, for 30 s | 10 to 24 | 9 | 21 to 31 |
| 100 GB, 250 workers | `--vanish 1%` | 19 to 27 | 9 | 36 to 56 |

So a command took up to six times as long, to find at most a fifth of a cent for each worker, which `status` shows later anyway.
It broke the time limit of `lost_workers_hold_no_slots_where_the_quota_is_the_only_limit`.

I had expected it to close the known issue. But four of the nine sorts that waited for paused workers were still 11 to 22% low. Likely those had workers
that froze after their last records, or too late to count as silent. That was not traced.

## The guess

dd6b786a has it. The rule that stays is a guess too: it gives a freeze no chance until one has been seen. This one is bounded so that the bill keeps within 5% if every silent worker is dead. What is already guessed
for their last moments, or from earlier thaws, counts towards the 3%. Nothing is added within 3% of the cost limit.

A build that did not yet count the last moments passed 742 of 743 new billed histories from 9720010000. The other, 9720010472, is 7% high with or without the guess.
The last build passed 1,229 of 1,232 from 9720020000. With or without the guess, 0212 and 0421 are 5 to 6% low, and 0628 is 5% high. Those were not traced.
Workers that are frozen for more than about 6% of a job's time still put its bill out.

It was taken back, as [adding 2% to such bills](bugs/bills-that-missed.md) had been. Its size comes from the promised tolerance, and from nothing that a driver has seen.
