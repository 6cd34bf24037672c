# Two codecs, and test data that does not flatter them

This supersedes the figures in `compression.md`, which were of the old `clickstream`.

## The problem

`gen --keys clickstream` shrank five times under LZ4. Real clicks carry a random id, and shrink about twice under LZ4 and
3.5 times under zstd. So every benchmark overstated LZ4, and hid the reason to have zstd.

## The data

Measured with `cargo bench -p skysort-core -- clickstream`: 400 MB in blocks of 100 kB. The aim was at most 2.2 times under
LZ4 and 3.6 under zstd, sorted or not.

| id in each record | LZ4, unsorted and sorted | zstd level 1, unsorted and sorted |
| --- | --- | --- |
| 16 hex digits | 2.05, 2.50 | 3.48, 4.45 |
| 16 characters of base 64 | 2.03, 2.47 | 2.90, 3.62 |
| 26 hex digits, and shorter names of devices | 1.72, 1.99 | 3.00, 3.63 |
| **28 hex digits, the same** (83c5b6f) | **1.65, 1.90** | **2.91, 3.50** |

The wrong guess was that more entropy would do. It does for zstd, but LZ4 has no entropy coder: it stores an id by its length,
whatever the alphabet. Only the last version was committed. Times also get up to a minute of jitter. Without it, one visitor's
clicks in a large job would differ by a few milliseconds, and would compress better as the job grew.

## The codecs

CPU seconds for a GB of sorted records, from the same benchmark, on a machine under a load of about 10:

| codec | compress | expand | on the wire, of 1 GB |
| --- | --- | --- | --- |
| LZ4 | 1.2 | 0.3 | 526 MB |
| zstd level 1 | 1.8 | 0.6 | 286 MB |

Both stay, and the planner chooses. A frame names its own codec, so a reader needs no plan. Random records cost three tried blocks
an object. Blocks are compressed one by one, with no dictionary, since a merge must be able to start at any block.

A payload is expanded in place: it is copied aside, which is a third to a half of a block and still in the cache, and expanded
over itself. Before, each stream waited for a second page.

## Holding a run's chunks compressed: not built

`packed-records.md` supersedes this for fixed-width records of 48 to 255 bytes.

A sorter could compress each sorted chunk, and expand it again for the merge. That would make runs larger and fan-ins lower.
From the table, it adds 1.5 CPU seconds a GB for runs 1.9 times as large under LZ4, or 2.4 s for 3.5 times under zstd. At 75 MiB/s
that is 0.12 or 0.19 of a processor, which Lambda sells with 210 or 330 MiB of memory. The same memory holds a third to a half of
the gain as plain records on a worker of 768 MiB, and a run that is twice as large also doubles the time at the end of the pass in
which the last run is merged and sent. These are calculations, not measurements.

What was done instead costs no processor time. A run's pages pass to its compressed form as they empty, and the next run downloads
into those that are left over. So with a codec, a worker holds one plain run and one small one, and not two plain ones.
