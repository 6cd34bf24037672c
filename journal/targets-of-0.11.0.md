# The targets of 0.11.0, met or missed

These aims were set at 6d13babc, for 0.10.0 and 0.11.0 together. **Most aims of speed and price were missed, and the source grew.** Nothing has run on AWS.
(m) is measured on real processes, and (s) simulated. A figure is the worst of its runs, and of 73b28c7e unless another build is named. After that build the product changed in two error messages.

## The main job

[The simulated runs](../docs/internals/simulation.md), [the measured ones](../docs/internals/performance.md), and [where the time goes](where-the-time-goes.md).

| job | 6d13babc | target | 0.11.0 | |
| --- | --- | --- | --- | --- |
| 10 TB of clicks (s) | 168 s, $5.53 | 156 s, $3.80 | 167 s, $4.62 | missed |
| 10 TB of random records (s) | 220 s, $6.50 | 205 s, $4.80 | 223 s, $5.84 | missed |
| 100 TB of clicks (s) | 393 s, $87 | 320 s, $40 | 355 s, $45 | missed |
| 100 TB of random records (s) | 520 s, $119 | 415 s, $52 | 497 s, $83 | missed |
| 10 TB on processors half as fast (s) | 242 s | 180 s | 174 s | **met** |
| 100 GB; 1 GB (s) | 12 s; 6.5 s | 9 s; 3 s | 13.2 s; 5.7 s | missed |
| `4GB-mission`, in turn (m) | 44.9 s, 3.0 cents | 40 s, 1.5 cents | 44.4 s, 3.0 cents | missed |

So the main job is 16% cheaper, and no faster. [2,000 small workers have become slower](where-the-time-goes.md#2000-small-workers-have-become-slower): 198 and 219 s, from 152 (m). 91dd623 takes as long on `4GB-mission`, for 1.2 cents. The jobs of 100 TB now have 256 scratch buckets, where they had 64.

## Sorted input

| job | target | 0.11.0 | |
| --- | --- | --- | --- |
| 1 TB joins 9 TB (s) | 82 s, $2.30 | 96 s, $2.82 | missed |
| ten results become one (s) | 75 s, $2 | 99 s, $2.20 | missed |
| 10 TB in key order (s) | 150 s | 171 s | missed |
| such merges, over 6d13babc's time (m) | 0.6 | 0.53 and 0.51, medians of three | **met** |
| the store copies a file that no key touches; input is resolved in pages | | not built | missed |

All of the first three took 168 s or more before. [One seed of an earlier build](nearly-sorted-input.md) sorted ordered input in 151 s. By e5cedd5a it took 170 s, and the change that lost that was not found.

## A slow cloud

| fault | times the calm job at 6d13babc | target | 0.11.0 | |
| --- | --- | --- | --- | --- |
| [4% of names on a busy server](leaving-a-slow-name.md#the-targets-for-a-slow-cloud-are-still-missed) (m) | over 6.5 | 1.5 | 5.0; the median of 18 is 1.5 | missed |
| one store of six starved (m) | 2.2 to 4.4 | 1.6 | 1.61, and 4.0 on an overloaded machine | missed |
| [20% of requests hang](uploads-in-vain.md#two-targets-for-a-slow-cloud) (m) | 4.3, four drivers | 2, one driver | 3.1, one driver | missed |
| Invoke fails for 10 s (m) | 44 to 67 s more | 15 s more | 14 s; 24 s once on an overloaded machine | **met**, but for that run |
| 10% of requests stall (s) | 3.3 | 1.3 | 1.53 | missed |
| 20% of workers vanish (s) | 1.62 | 1.3 | 1.17 | **met** |
| a scratch bucket dies (s) | 1.29 | 1.15 | 1.19 | missed |

The six scripts that showed the old faults pass, and CI holds `--max-cost` and `--patience` at long lags (s). On real processes [each was still passed](checking-the-promises-of-0.11.0.md#once-more-on-the-released-build) now and then. [The relay](one-relay-for-each-output.md) is no shorter, where it was to lose a third.

## A year, and many machines

| | target | result | |
| --- | --- | --- | --- |
| [520 TB on 10,000 workers](a-year-of-clicks.md) (s, e5cedd5a) | 1,620 s, $220 | 1,669 s, $224 | missed |
| the same on 2,000 (s, an earlier draft) | 7,900 s | 7,910 s | missed |
| the same with a bucket lost and a driver killed (s) | commits | not run to its end | not shown |
| the simulator, for a year (m) | 30 minutes, 16 GB | 60 minutes, 12.6 GB | time missed |
| [idle slots in a planned handover](a-handover-from-the-table.md) (s) | 2 s | under 2 s; 12.8 s if workers die | met in part |
| new work after a driver is killed | 10 s | 9.2 s (m, one run); 12.4 s in the year (s) | met in part |
| a driver's memory (m) | 1 GB | 392 MB, in the year's first pass only | not shown |
| `status`; a look-up, for the year (s) | 3 s | 1.3 s; about 60 s | look-up missed |
| [1 TB on 2,000 workers](a-terabyte-unattended.md) (m, 4adb6287) | commits unattended | it did, on 500 machines and not 1,000 | **met** |
| its time, over the simulator's | 1.25 | 1.61 | missed |

The causes that the terabyte showed are [mended](leaving-a-slow-name.md) or [bounded](uploads-in-vain.md) on one machine. It was not run again.

## Tables, and other commands

| | result | |
| --- | --- | --- |
| epochs and ordinary feeds, a remembered feed, delete files, `delete`, `expire`, `register`, backfills and retyping | built | **met** |
| 52 weeks under kills, against a model, pyiceberg, DuckDB and Spark | passes | **met** |
| Glue and Athena | tried only on a mock catalog | not shown |
| `append --detach`; many workers for one gzip file; one process for a small job | not built | missed |
| [seven rows against the best peer](tables-against-the-peers.md#the-targets) (m) | 0.5 to 3.7 times its time; only the size of Parquet is met, in part | missed |
| no case slower than at 6d13babc (m) | one small filter is 17% slower | missed |
| 10 TB of gzip JSON to Parquet for $4 (s) | $5.26, from $5.53 | missed |

## Answers, code and docs

| | result | |
| --- | --- | --- |
| no known wrong answer | of 16, each is mended or stated as a rule; [two others](../README.md#known-issues) were found at the end | missed |
| [new refusals of ordinary feeds](old-and-new-feeds.md), under 1% (m, 0.10.0) | 0.52% of 4,212; [2.2% of 450 merges](one-schema.md) | met in part |
| one `Schema` and one `Dataset` | built | **met** |
| 2,500 fewer lines for types and old releases | about 800 more | missed |
| simpler code | `crates/*/src` went from 160,951 lines to 187,900 | missed |
| a manual of 15,000 words, whose commands CI runs | 14,700, from 43,500 | **met** |
| [1,000 real jobs under faults](checking-the-promises-of-0.11.0.md), by an independent author (m) | no wrong row in 1,654 trials, nor in 1,403 of the released build; 18 failed, mostly on limits and the bill | done; those promises are not always kept |
| [each known issue has a test](known-issues-and-their-tests.md) | five lines and some clauses have none | missed |
| fixtures of every release open; a wheel and a git URL install and sort | in CI | **met** |
