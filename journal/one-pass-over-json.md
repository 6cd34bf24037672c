# One pass over JSON

**Problem.** With [typed rows](typed-rows.md), a click of JSON was still gone over three times in the first pass: to scan it, to make its tokens,
and to compare those with their columns. Its timestamp was parsed twice. A profile gave that 360 ns, beside 70 to inflate it.

## Choice

- **The parser that makes tokens checks the grammar too,** and notes where each member is. A key that is an integer or a timestamp is made from its token.
- **A record is compared with its columns only if it has something new.** Each pinned lead has a bit for each class of value that its column is known to hold. Columns only widen, so a bit stays true. CSV has the same.
- **Anything unusual goes the old way** for the rest of its 128 kB window, so faults are worded in one place. So does a job with `--where`, `--select`, `--drop`, `--null` or a nested key.

A seeded test sorts 1,500 drifting or damaged inputs with and without pinned leads, and wants the same file or the same refusal.

## Measured

    benches/table_workers.py clicks-gzip-to-parquet nested-gzip-to-parquet generated-gzip-to-parquet --gigabytes 0.5 --seed 8812
    benches/tables.py clicks-gzip-to-parquet nested-gzip-to-parquet --cores 8 --memory-gb 8 --gigabytes 1 --seed 8812 --engines skysort

These are CPU seconds. The commits ran in turn on an otherwise idle machine, four cases at once. The second also has [larger blocks and even cells](parquet-in-batches.md).

| | 73652c9e | 435698ff | share |
| --- | --- | --- | --- |
| stand-in, clicks | 14.8, 15.1, 15.4 | 8.7, 9.0, 9.5 | 0.60 |
| stand-in, nested | 19.2, 19.1, 20.1 | 8.8, 9.3, 10.0 | 0.48 |
| stand-in, `gen`'s clicks | 17.6, 17.9, 18.6 | 11.1, 10.9, 12.7 | 0.62 |
| the same with `--memory 1GiB`, where both choose LZ4 | 17.8, 18.5, 18.8 | 9.6, 9.4, 11.0 | 0.52 |
| local, clicks | 21.9, 19.7, 19.2 | 11.6, 11.5, 12.3 | 0.59 |
| local, nested | 32.3, 28.2, 31.7 | 13.2, 14.5, 13.6 | 0.43 |

The aim was half. Flat clicks miss it. On workers of 2 GiB the planner spends a seventh more on [sheets](blocks-by-column.md), to send half the bytes.

By itself, "Check, type and key a usual JSON record in one pass" took the decoding of one gzip file from 385 to 275 ns a click, and from 1,420 to 1,100 for a nested event.
That was in one process under a load of 300. The quicker timestamps and the short way for folders' columns were not timed apart.

## The planner's costs

| ns for one of `gen`'s clicks | sort | middle | last |
| --- | --- | --- | --- |
| LZ4, measured | 871 | 504 | 802 |
| the model, before | 1,157 | 505 | 930 |
| the model, now | 878 | 505 | 810 |
| sheets, measured | 914 | 636 | 934 |
| the model, now | 1,054 | 720 | 825 |

    skysort simulate --size 10TB --kill 1% --slow 1% --format jsonl --compress gzip --to parquet --seed 1

| simulated, seeds 1 to 3 | seconds | cost |
| --- | --- | --- |
| 435698ff, whose costs are those of the earlier workers | 87 to 88 | $5.56 to $5.57 |
| "Fit the costs of converting JSON to today's workers" | 80 to 81 | $5.13 to $5.15 |

The target of 78 s and $4.80 needs about a tenth less processor time again. The model does not know that a job with `--where` takes the longer way.

## What limits it

Writing LZ4 is now the largest part of the workers' time, at 19%. The parser has 7%, the result's zstd 8%, and the rows' checksums 5%.

"Try an LZ4 writer that seeks repeats only where tokens start" halved the first. It was taken out: its larger blocks give back a quarter of that
in transfer, they lengthen a pass whose link is nearly full, and it does a library's work. In blocks of 256 kB, in one process:

| bytes, ns to write, ns to read | the library's LZ4 | at tokens only | sheets |
| --- | --- | --- | --- |
| clicks | 49, 123, 23 | 54, 62, 18 | 25, 129, 77 |
| `gen`'s clicks | 57, 170, 33 | 65, 84, 27 | 26, 214, 109 |
| nested | 128, 469, 90 | 155, 293, 80 | 57, 739, 417 |

The wrong guess was that one pass would take 80 ns a click. It takes about 130. Each value's place waits for the end of the one before, and the loop has more state than there are registers.
A record with a double of over 15 characters is still compared with its columns.
