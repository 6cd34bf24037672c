# The timeline of a local sort

**Problem.** Parquet in memory took longer than at 73652c9e, on less processor time. The first guess was the driver's serial steps.
This is one measured run of each case, from `--log`: 1 GB on a tmpfs, with 8 workers on a busy machine of 32 cores.

| seconds | `clicks-parquet` | `clicks-csv` |
| --- | --- | --- |
| the survey, which on a tmpfs takes each file's CRC | 0.02 | 0.07 |
| the plan and the job's record | 0.02 | 0.03 |
| the first sorter to end; the last | 0.49; 0.75 | 0.29; 0.43 |
| the stage and the cuts | 0.01 | 0.01 |
| all mergers but one; the last | 0.47; **0.87** | 0.24; 0.25 |
| the tally and the commit | 0.02 | 0.01 |
| deleting the runs | 0.06 | 0.07 |

So the guess was wrong. Eight cells went to seven mergers, and one of them had two. [Horizons in whole cells](the-last-seconds.md) (560ad803)
lie in the middle of a cell, so that the odd cells go to the first slots. With no odd cell and slots that start together, microseconds decided how a span was rounded.

## Each change

- **A horizon is not put off when no cell is odd.** That is the cause.
- **Whole rows are loaded ahead.** A copy of a row of JSON waited for its last lines, and `memcpy` had 13% of that profile.
- **Pages come from the shortest kept stretch.** The room for a run is kept whole, though a tenth of it may have been touched. Peak memory shows no clear gain.
- **The planner stops at the first number of passes that is no gain.** The plan and the record took 14 ms, where they took 30 (one run each).

These are measured seconds on 8 cores, with the builds in turn. Other work shared the machine, so a fifth is noise. The last three changes were not timed apart.

| | 73652c9e | before | the horizon alone | all four |
| --- | --- | --- | --- | --- |
| `clicks-parquet` | 2.03, 2.49, 2.51 | 2.55, 2.60, 2.41 | 2.21, 2.37, 2.22 | 1.97, 2.17, 2.29 |
| `clicks-gzip-in` | 2.83, 2.44, 2.65 | 2.20, 2.29, 2.22 | 2.51, 2.25, 2.42 | 2.04, 1.84, 2.36 |
| `clicks-csv` | 2.19, 1.61, 2.05 | 1.91, 1.75, 2.17 | 2.54, 2.15, 2.34 | 2.17, 1.96, 1.95 |

## What is left

For CSV, half of the processor time is the kernel's: new memory, and [the pages of the tmpfs](local-files.md). Smaller cells would touch less memory, but make more files. Reasoned, not built.
