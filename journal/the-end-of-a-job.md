# The end of a large job

The tally has since been [divided among workers](a-tally-in-ranges.md), and unchecked parts are read before it.

## The problem

At 10 TB the manifest came 5.5 to 9 s after the last part, and the last parts were late too (simulated). The receipts of 105,853 parts queued on the laptop's link. Then came three
rounds of invocations in a row: reading the parts that had no receipt, the tally, and the manifest with its check.

## What was built

**Slim replies.** If a worker will tally, a merger's reply gives only the ranges of cells that have receipts, and the receipts of [later editions](editions-of-a-part.md). Its record has the rest.
A worker that could not store its last record sends everything. If the driver must tally after all, it reads the records.

**The tally beside the reading.** The tally judges a part with no receipt by its label anyway, so it runs while others read those parts. It counts only if they find each one sound, in the same edition.
It stores no receipt for them, since a later driver would take that to mean that they had been read.

Simulated: `skysort simulate --size SIZE --keys clickstream --kill 1% --slow 1% --seed N`, in seconds. Each column has the one before it. Other changes of the same hour moved the last pass by up to 1.3 s.

| size | seeds | before | slim replies | and the tally beside |
| --- | --- | --- | --- | --- |
| 100 GB | 0 to 4 | 18.0 to 20.0 | 17.4 to 19.1 | 16.5 to 17.4 |
| 1 TB | 0 to 4 | 35.8 to 38.4 | 34.4 to 38.2 | 33.4 to 35.7 |
| 10 TB | 0, 1, 2 | 214.9, 212.9, 212.4 | 213.7, 212.1, 211.2 | 209.1, 208.9, 208.8 |
| the same, from the last pass's end to the outcome | | 6.8, 3.4, 3.4 | 6.6, 3.8, 3.5 | 2.0, 1.9, 1.9 |

Measured on the stand-in, alternately, with every result verified. Other work kept the machine's load at 150 on 32 cores, so whole jobs' times are rough.

| job | figure | without | with |
| --- | --- | --- | --- |
| slim replies: 25 MB in files of 5 kB, `--client-link 2Mbit` | bytes of the mergers' replies | 1,087,000 | 30,000 |
| | seconds | 18.8, 20.3, 16.1 | 12.3, 9.0, 6.2 |
| slim replies: 100 MB in files of 5 kB, `--client-link 20Mbit` | seconds | 9.8, 11.3, 10.8 | 11.2, 10.9, 8.6 |
| the tally beside: 160 MB in files of 20 kB, `--kill-after-put 0.03%` | seconds from the reading to the outcome, and parts read | 2.65 for 54, 0.70 for 2, 2.18 for 30 | 2.40 for 59, 1.22 for 27, 1.24 for 25 |
| | seconds of the whole job | 14.2, 13.7, 16.1 | 15.7, 14.9, 18.2 |

So real processes show slim replies only on a slow link. They show the other to take about 0.6 s off its own stretch, and the whole jobs, which were slower with it, differ before that stretch begins.

## Wrong guesses

- I expected 4 s of slim replies, and got 1. Once the queue is gone the job waits for its slowest mergers, and for a few more parts that nobody has read.
- With 200 tiny parts to read, the tally beside them gained nothing that could be measured. One worker reads them two at a time, at 40 ms each, because shares go by bytes alone.

## Not built

One worker could tally, store the outcome and store the manifest. Reasoned: that saves one invocation and one listing, about 1.5 s at 10 TB. But a worker cannot be stopped, so a job could commit
after Ctrl-C, and the outcome would have a second author beside the driver. A driver in the cloud would get the same by tallying for itself.
