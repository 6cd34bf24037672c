# Judging handovers and limits from outside

## The problem

The checker passed fb35f82 while an outside check broke promises 3, 6 and 7. Its rules had been written to fit the product:

- Two live drivers were each allowed their own `--workers`.
- A resume was blamed only for cells that were stored before it *began*. The old workers store theirs just after.
- `--max-cost` was judged only when the command succeeded, and only up to that moment.
- `cost-limit-counts-across-resumes` used 1.05 times the forecast, which can stop a calm job too.

## What is judged now

All figures are measured on fb35f82, with jobs of 20 to 90 MB, on a busy machine.

| scenario | demands | fb35f82 |
| --- | --- | --- |
| `prompt-resume-after-*` | no worker is asked for a cell that has been stored for 3 s | 7 to 14 cells redone |
| `second-driver-joins`, `driver-wakes-beside-its-successor` | at most 1.2 times the metered cost of a control | 1.24 to 1.62 times, and 9 to 16 workers of 8 |
| `worker-record-is-unreadable`, `commands-pass-an-unreadable-record` | success | the job, `status`, a resume, `--restart` and `cancel` fail |
| `cost-limit-on-slow-links`, `cost-limit-while-the-store-stalls` | the metered spend, once all workers have stopped, is within the limit | 151% to 287% |
| `every-command-ends-when-the-store-hangs` | 75 s under `--patience 70s` | 77 to 96 s |
| `one-large-split-under-kills` | success | 16 workers fail at the one cell |
| `workers-have-the-least-memory` | no worker passes 32 MiB | they do, in the first pass |

## Choices

- **Redone cells are a scenario's expectation, not a rule** (reasoned, not built). A driver that is frozen between deciding and
  invoking, or whose store stalls, rightly acts on old knowledge. A rule for every job would need a margin too wide to see anything.
- **The first slow-link scenario was too mild.** With links an eighth of the plan's, the job spent 122% to 127% of its limit, and
  the variant with a dead driver passed: one wave of workers cost less than the limit. At a 64th, one wave alone passes it.
- **A stalled request that its client gives up may or may not be billed.** The product counted them and the meter did not,
  which showed as a bill of 108%. A client cannot know, so the rule accepts both.
- **The limit across resumes has a control.** The same limit must let a calm job finish. Then each driver is killed and its
  cells are deleted, so that no one driver spends much, and only the sum can stop the job. fb35f82 passes this.
- **Whose is a key in a scratch bucket?** It has the job's id but not its OUTPUT. Taking the owner from the invocation log failed
  with two jobs at once, since a task is logged only when it ends: a scenario struck at its neighbour's progress. The gate now
  notes each task as it is sent.

## What the new scenarios then found

Measured on the first driver with a lease, 9c4e384, and the commits just after it.

- Workers that could not write their records, but ran on and replied, were billed at 17% of their GB-seconds.
- A following driver listed 16 scratch buckets every 2 s. No work was redone, yet a small job cost 1.44 to 1.53 times its control.
- A driver that died while it probed the bucket left the probe under `_job/` for good.
- A profile of columns that was lost and made again had other contents.

## What still fails

Measured at 6fda452, in about 1,450 trials from new seeds, across the forms of input. No result was wrong, and `--quick` passed twice.

| trial and seed | finding | cause |
| --- | --- | --- |
| `bill-under-everything` 7511, 16 buckets | the bill is 94.9% of the truth | a killed driver had not saved its listings |
| `bill-under-cut-replies@packed` 7407 | the bill is 94.9% | probably four spare workers that outlived the commit |
| `cost-limit-under-cut-replies@to-parquet` 7403 | `status` shows 90% | sorting a finished job again makes 76 listings, and stores no session |
| `every-worker-vanishes@jsonl` 7202 | a patience of 10 s took 71 s | vanished workers hold every slot for 60 s |
| `cost-limit-while-the-store-stalls@jsonl` 7602 | 9 workers ran where 8 were allowed | probably a live worker lost its slot after 60 s of silence |
| `cost-limit-counts-across-resumes@jsonl` 7602 | a job without faults stopped at 78% of a limit of twice its forecast | not diagnosed |
| `worker-record-is-unreadable@csv-gzip` 7201, `@ties` 7405 | objects are left behind | the scenario's fault also blocks their deletion |

No scenario has more than 256 workers, and the ledger's code for that case has no test. By hand, 280 workers with a killed driver gave
the right result and final bill, but a live `status` showed 84% of the requests.
