# Tables against the peers, and against 6d13babc

All figures are measured. Unless a busy machine is named, they come from a quiet AMD EPYC, with four comparisons at a time on 8 cores each. [The docs](../docs/internals/table-performance.md) have the runs.
Their figures for `cat`, for 4 GB, for results of text and for `nested-gzip-to-parquet` at 1 GB are of e5cedd5a. The other measured ones are of 7b6087c4, and the simulated ones of 73b28c7e.

## The targets

| job | times the best peer's | target | verdict |
| --- | --- | --- | --- |
| `cat --key`, Parquet | 1.1 to 3.7 | 1 | missed |
| what that downloads | 0.5 to 1.2 MB; 3.7 MB for 55 columns | 2 MB | missed for wide rows |
| `cat`, Parquet | 0.82 to 0.95; 2.7 for a table | 0.8 | missed |
| a selective `--where`, Parquet | 2.3 and 2.5 | 1 | missed |
| one large gzip file to Parquet | 1.1, for JSON Lines | 0.8 | missed; it still has one reader |
| sorts of 10 MB | 2.3 to 3.6; 1.0 for nested rows | 1.2 | missed |
| CSV to Parquet | 0.85 and 0.93 | 0.7 | missed |
| Parquet to Parquet | 0.75, 0.93 and 1.22; 0.54 for nested rows | 0.7 | missed |
| bytes of Parquet | 0.77 to 0.88 for four kinds of rows; 0.94, 0.95 and 1.01 for three | 0.9 | met in part |
| bytes of a rising key | 0.32, for 2 million integers that rise by 1 to 5 | 0.9 | met |
| no case slower than at 6d13babc | one is, by 17% | | missed |

Only DuckDB is compared on sorts of nested rows. The profiles of what stands in the way are under [look-ups](cat-and-look-ups.md#what-is-left) and [filters](filters-first.md#what-stands-in-the-way).

## Against 6d13babc

    benches/tables.py CASE --against OLD --engines skysort --cores 8 --memory-gb 8 --gigabytes 0.02 0.3

At e5cedd5a, all 50 cases took turns at both sizes, five and three times. Of those 100 medians, 53 were slower, by up to 25%. Most of the ranges overlapped, and several that did not were of Parquet results.
After the change below, 24 of the slower ones took 15 and 9 turns. Sixteen were then no slower, and seven were slower by 2 to 6%, with ranges that overlap. The other 76 were not timed again.

| case | 6d13babc | e5cedd5a | 6d13babc again | 7b6087c4 |
| --- | --- | --- | --- | --- |
| `wide-gzip-to-parquet`, 0.3 GB | 0.742 | 0.828 | 0.788 | 0.757 |
| `wide-csv-to-parquet`, 0.3 GB | 0.625 | 0.693 | 0.747 | 0.733 |
| `nested-parquet`, 0.3 GB | 0.499 | 0.558 | 0.623 | 0.663 |
| `wide-parquet`, 20 MB | 0.159 | 0.192 | 0.179 | 0.185 |
| `urls-csv-to-parquet`, 20 MB | 0.184 | 0.227 | 0.216 | 0.215 |
| `few-parquet`, 20 MB | 0.103 | 0.129 | 0.109 | 0.127 |

**The trials of encodings** (07840e3c). [They](parquet-encodings.md) had been timed only at 1 GB. In a small file the first page is most of a column, and a trial compressed it up to five more times. A trial now compresses one kB in eight, and at least 4 kB.
For 0.1 GB of `wide`, user time fell from 1.85–1.94 s to 1.15–1.24 (e5cedd5a and 73b28c7e, three turns on a busy machine). Results of six kinds of rows grew by 0 to 0.6%.
A trial only of full pages would give small files their wasteful dictionaries back (reasoned, not built).

**`few-parquet` is not mended.** To judge the literal in `event = 'click'`, each worker builds the automaton of `types/lookalike.rs`. On a busy machine a job takes 0.23 s of user time, against 0.15 at 6d13babc. With only a number in the condition it takes 0.11, against 0.14.
So it costs each worker about 10 ms, whatever the job's size. `is_figure` could answer at once for ASCII with no digit (reasoned, not built).

## A long list

`delete --where 'user_id IN (…)'` parsed its condition several times for each file, and the profile was mostly allocations. The last parsed condition is now kept and copied (25e81c17).
Handing one parsed condition down would be cleaner, but a dozen callers have only the table (reasoned, not built).
These are seconds of user time for a table of 101 small files, in three turns on a busy machine. The later build has the cheaper trials too, which may be all that the short list gains.

| values | e5cedd5a | 73b28c7e |
| --- | --- | --- |
| 300 | 1.37–1.41 | 1.01–1.09 |
| 5,000 | 4.36–4.59 | 1.37–1.45 |

## Wrong guesses, and gaps

- I took 10,000 partitions for a regression, at 13.1 s against the 5.5 s of an older page. In memory, 100 MB took 4.9 and 5.1 s, against 5.3 and 5.6 at 6d13babc (a busy machine). The slow run shared a disk with three others, which is the likely cause.
- Two benchmarks did not end in the 225 s that I gave them, so their figures are dropped: 10,000 partitions from Parquet, and `benches/append.py --rows 1000000 --file-size 16kB`.
- The simulated rewrites of 4, 20 and 215 GB take 6.3, 8.5 and 20.2 s, where the page had 4.1, 7.3 and 14.5. The older command was not recorded in full, and the difference is not explained.
