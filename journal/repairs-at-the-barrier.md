# What repairs cost at the barrier

## The question

In [the run on 500 machines](a-terabyte-unattended.md) the last pass began 75 s later than simulated. About 2,000 audits had run, 450 intermediates had been made again, and most slots had stood empty for 50 s.
Two machines were lost and one was slow. Is it the repairs that cost that time?

## The simulator's answer

These are simulated, at e5cedd5a, with that run's options and `--seed 1`. Names die under `--dead-names 0.4% --fault-keys _work/`, which is two machines' share.

| | audits | made again | the last pass starts | the job |
| --- | --- | --- | --- | --- |
| calm | 0 | 0 | 440 s | 699 s, $11.32 |
| the names die as in the run, `--dead-after 312s` | 719 | 302 | 456 | 717 s, $11.87 |
| at the worst moment, `--dead-after 415s` | 710 | 478 | 465 | 738 s, $11.75 |
| as in the run, and `--busy-names 0.6% --busy-rate 5MB` | 1,135 | 295 | 637 | 927 s, $12.19 |
| the real run, measured | about 2,000 | 450 | 515 | 1,126 s, $14.55 |

**Lost names cost 16 to 26 s, and do not explain the 75.** In the second row the slots stay full until 425 s, as in the calm job, and no object is made again twice. The 302 are 0.4% of what had been stored.
In the third, the time is one chain: 5 s for the audits, 18 s to sort a split again, 12 s to merge a cell, and then the digests and cuts that every job has.

**One slow server does show the run's symptoms:** more audits, and slots that stand empty before the last pass. Its objects are given up one by one, and each such loss calls for every audit again.
But the last repair is handed out at 474 s. The barrier then waits until 550 s for some 25 uploads to that server, and 87 s more for the cuts, whose delay I did not trace.
That row overstates the run. Its server is slow from the start, and makes small requests wait, which [the fleets' stores did not](the-price-of-a-second-try.md#the-model).

## The decision

Nothing was changed. I had expected to find repeated or needless repairs, and there were none to remove. These are reasoned, not built:

- A longer pause between audits, after one that has found nothing, would save some 440 reads for each. It would not move the barrier.
- A merged cell whose upload crawls could move to its next home. That is the remedy that these rows point to. It needs a fleet to show its gain, since neither model can slow a store in mid-job.
