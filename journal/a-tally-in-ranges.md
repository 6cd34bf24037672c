# A tally in ranges, and parts that are read while the last pass runs

## The problem

From the last merger's reply to the manifest took 3 s at 100 GB, 3 to 7 s at 1 TB and 9 s at 10 TB (simulated, at 2133117a). One worker held every part, so beyond 489,000 of them,
or 173,000 for a table, the tally ran on the laptop. At 73652c9e that took 351 s for 700,000 (simulated).

The log showed that the tally was the small share of those seconds. Most went to reading the 20 to 110 parts that lost workers had left with no receipt. Each reader had up to 2 s of work,
and among fifty readers one was often five times slower. Nothing backed it up, since each run has a new scheduler, which had seen no fault.

## What was built

- **Ranges.** A worker tallies at most 4,000 parts, and fewer if its memory is small. It stores their text of the manifest as a *sheet*, and replies with a *subtotal*: sums, its first and last entry, and the size and CRC-32 of its text.
  CRCs combine, so the driver proves the result and knows the manifest's checksum from those. After the outcome the sheets are joined, unparsed, and each range is listed once more.
- **Short readers.** A reader gets 0.3 s of work, or one part, while slots are free. The driver no longer looks up large parts first.
- **Backups** for each step of the commit, if the passes had faults.
- **Reading early.** When a listing finds a part that its worker never reported, a step to read it joins the running pass.

Simulated with the driver on the laptop: `skysort simulate --size SIZE --keys clickstream --kill 1% --slow 1% --seed N`. The figures are seconds from the last merger's reply to the stored manifest. Each column has the ones before it,
and the last three were run on top of "Divide the tally of a large result among workers".

| size, parts, seeds | 2133117a | ranges | short readers | backups | reading early |
| --- | --- | --- | --- | --- | --- |
| 100 GB, 5,480, 0 to 4 | 2.7 to 3.0 | 2.7 to 2.9 | 1.0 to 1.9 | 1.1 to 1.2 | **0.9 to 1.1** |
| 1 TB, 18,950, 0 to 4 | 2.9 to 6.6 | 2.5 to 6.3 | 1.8 to 4.3 | 1.7 to 1.8 | **1.0 to 1.3** |
| 10 TB, 83,125, 0 and 1 | 9.4, 9.0 | 3.5, 7.3 | 4.7, 6.9 | 6.9, 6.8 | **1.3, 1.4** |

The first column has seeds 0 to 2 only. It includes the check after the manifest, since that worker did not say when it had stored it. In the last column that check ends 0.3 to 0.7 s later,
so that much of the difference is no gain. The whole of 10 TB went from 179.6 and 178.9 s to 171.5 and 172.0 s, and its bill moved by a cent at most.

Measured on the stand-in, on a busy machine: 400 MB with a 30% key into files of 5 MB, on 16 workers with `--link 5MiB --kill-after-put 2%`. The two builds ran alternately, but not with the same seeds, and every result was verified.
From the last part's PUT to the manifest's took 3.2, 3.2 and 2.0 s with ranges alone, and 0.9, 2.0 and 1.1 s with all four changes.
One real job of 81,818 parts in 21 ranges took 1.7 s from its first tally to the manifest's reading back.

A million parts, with `--size 1TB --file-size 1MB`, seed 0 (simulated; the simulator charges a tally no processor time):

| result | to the outcome | to the manifest | to the end of the last check |
| --- | --- | --- | --- |
| fixed-width records | 1.8 s | 6.8 s | 10.3 s |
| `--format csv` | 2.6 s | 10.1 s | 14.8 s |

The second that remains at 100 GB is an invocation for the tally (0.4 s), the outcome and its reading back (0.2 s), and an invocation for the manifest (0.3 s).
At a million parts it is the manifest's bytes, which cross one worker's link three times.

## Options that were not built

All are reasoned.

| option | why not |
| --- | --- |
| tally each range as it finishes | Spans are cut to end together, so nearly every range ends in the pass's last seconds. The last one would still take its invocation |
| one worker tallies, decides and publishes | It saves 0.4 s, but a job could commit after Ctrl-C. A driver in the cloud joins a manifest of up to 64 MiB itself, which saves one of the invocations |
| the store joins the sheets, by a multipart copy | No process would hold the manifest's bytes. But a piece needs 5 MiB, which is 27,000 entries, and the manifest would have a second way of being written |

## Wrong guesses

- I expected the division to give the seconds. By itself it gave almost none: the readers hid it.
- I expected backups to end the tail. At 10 TB with seed 0, a reader and its backup were both slow.
- Short readers were first shared among all the job's slots. With seven of eight held by frozen workers, they ran one after another, and the seventh froze too. They are now shared among the free slots.

## What remains

- One process holds the manifest's bytes, about 200 for each file. If they do not fit the largest worker, the driver joins them.
- The driver still tallies everything if workers keep failing at it, if no slot is free, or if a stored manifest's part must be mended. So do `cancel` and `clean`, which have no workers.
