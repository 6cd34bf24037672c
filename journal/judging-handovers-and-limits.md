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

## What failed next

At 6fda452, about 1,450 trials from new seeds gave no wrong result, but these broke promises 6 and 7 (measured).

| trial and seed | finding | cause | remedy |
| --- | --- | --- | --- |
| `bill-under-everything` 7511, 16 buckets | the bill was 94.9% of the truth | Early saves were made only from the event loop. A resume lists every bucket twice before that starts, and the driver was killed there. | The session's writer watches the driver's requests, and saves as they are sent. Listings have their own threshold, since they cost 12 times as much as reads. This replaced three special calls. |
| `bill-under-cut-replies@packed` 7407 | 94.9% | Four spare workers outlived the commit, and each made three writes that no record showed. | A record counts its own write and the uploads under way, and a stopped worker is billed for two more. |
| `cost-limit-under-cut-replies@to-parquet` 7403 | `status` showed 90% | Sorting a finished job again repeated its clean-up, with 76 listings, and stored no session. | If a session has cleaned up, the command lists no scratch bucket. If none has, it joins the job, and so is billed. |
| `every-worker-vanishes@jsonl` 7202 | a patience of 10 s took 71 s | A cell that a vanished worker had stored renewed the patience. Only a new failure started it again, and no slot was free for one. | It runs whenever all workers are silent. |
| `cost-limit-while-the-store-stalls@jsonl` 7602 | 9 workers of 8 | A worker waited 75 s for the store, and the driver 60 s for the worker. Simulated, 16 ran at once. | A worker that has stored no record for 54 s halts, and at 58 s it ends. |
| `cost-limit-counts-across-resumes@jsonl` 7602 | a calm job stopped at 78% of twice its forecast | Another 18% was kept back for the clean-up. The forecast had 1 listing, and the job would have made over 100. Of those, 32 looked for spills. | The forecast has the driver's requests. Spills are asked for by name. The clean-up deletes the records that it has just read, without listing them again. |
| a live `status` of 280 workers | 84% of the requests, and in another run 147% | It took the leader's total, which was 2 s older than the records. Simulated, the writes were as low as 50%. | It reads the records, which costs a read for each running worker. |
| billed histories 946000307, 921002148, 911001480 | GB-seconds 5 to 8% low | Workers were frozen after their last records, and no driver timed their replies. | Each is billed the mean of the freezes that other replies showed. |
| billed histories 8300795 and 9 more of 2,000 | reads 5 to 7% low | A frozen merger woke after the clean-up, and searched eight homes for each of its sources. | A client makes its first such search alone, and the merger stops on its result. |
| `cost-limit-counts-across-resumes@csv-gzip` 4101 | a calm job reached twice its forecast, in 13 invocations that stored one file | Its two files had 2 and 25 MB. The small one counted as a mean cell, so links seemed six times as fast, and the large one was copied four times. Every try had an eighth of the limit or less, and yielded before it stored anything. | A small file says nothing of speed. The limit is shared among no more workers than the pass has cells, and a cell's share doubles with each try. |
| a live `status` of 280 simulated workers | 943 of 1,139 writes | All began an upload just after a record. I first took that for unknowable, and gave the test a margin. | A record says how many uploads are under way, and the next is foreseen from the sorter's pace. |

Options that lost:

- **A session for every `sort` of a finished job** would bill its last 25 requests too. But such a command is to leave OUTPUT as it was, and each
  run reads all sessions, so one that is repeated every hour would slow down for ever (reasoned).
- **Excusing silence while the driver cannot read a record** covers no store that refuses only writes, and would hold a slot until the function's
  timeout for one dead name (reasoned, not built).
- **Expecting a running worker's renewals at an even pace** put a live bill at 116% (simulated). A record that has been read is the latest, so no
  part of the next has been written.
- **One mean freeze for all kinds of work.** In about 90 histories with 20% of workers paused, the worst error in GB-seconds was 4.8% with no
  estimate, 4.8% with one mean, and 2.9% with one for the workers that move records and one for the rest (simulated).

## What still fails

A job can end while several workers are silent. Each is dead or frozen, and only the next minute would tell. With no margin for pauses that are still
to end, 36 of 8,000 billed histories from seed 8300000 miss (simulated). All have paused workers, and their GB-seconds range from 14% low to 7% high. One is also 5% low in writes.
In the worst, 11 workers were frozen at the end and none had yet woken, so all were billed as dead. Deaths of workers that could not have replied no
longer count against those that can; what that gains by itself was not measured.

At 9ca393f, 8 of 2,000 missed in GB-seconds, and I compared each row with its true time (simulated). Without pauses the worst error was 0.9%.

| misses | what the driver knew |
| --- | --- |
| 5, from 5.3 to 6.5% low | Four or five workers were silent, and no silence had ended yet. Had they vanished, it would have seen the same. |
| 2, under 6% low | Workers were frozen after their last records, and no driver was there to time their replies. |
| 1, 5.7% high | One of six silent workers was frozen, and the others had died with their replies swallowed. The only silence that had ended was a freeze. |

In 54 of the 1,009 histories with pauses, over 5% of the true bill was run up by paused workers after the command had ended.

Waiting for them would make the bill exact,
but would keep the user for up to a minute after the manifest, to settle a twentieth of a cent (reasoned, not built).

A live `status` of 280 real workers still missed 5% in 4 of 8 trials on a busy machine (measured). In the first 3 s it showed 69% of the GB-seconds,
since most workers had no record yet. At the end of a pass its requests were 6% or more too high.

## Once homes and the queue were in

The checker judged 1,207 jobs in 1,079 trials from new seeds at 933fdea, and found no wrong result (measured). What failed, there and in earlier or simulated runs:

| trial or history | finding | cause |
| --- | --- | --- |
| `more-workers-than-a-session-lists` 40875 | the bill has 108% of the requests | probably reads that workers abandoned |
| `driver-wakes-beside-its-successor@parquet` 40910 | 106% | probably racing copies that outlived the command |
| `bill-across-drivers@csv-gzip` 32001, at 9ca393f | 94% | a killed driver's unsaved requests, and an early Ctrl-C |
| `one-large-split-under-kills` 0, at 9ca393f on a busy machine | the job gave up after 16 kills | not diagnosed |
| `homes-come-and-go-under-other-faults` 2, at 0f20b47 | 5 workers ran where 4 were allowed | not diagnosed, and not seen again |
| plain histories 1720003654 and 1720016863, of 20,000 at fc67bc2 | a resumed job made a finished cell again | not diagnosed; in the first, a storm of refusals had moved objects to later homes |
| the test `a_worker_tallies_and_publishes_a_result_of_many_parts`, 4 runs in 26 under load | a worker's record stays | a tallying worker that has been replaced never looks whether the job has been cleaned |
