# The new commit protocol, checked from outside

## The problem

[One state machine](one-state-machine.md), [editions](editions-of-a-part.md) and `resume` replaced most of the code that decides whether a result exists.
Their authors had also changed the tests that stood in their way. So the promises were checked again, by a model that wrote none of that code, and each changed assertion was read.

## What was promised, and what checks it

The seven [promises](../docs/concepts/promises.md) keep their [rules](../docs/internals/checker.md#the-rules). These claims were new:

| claim | check |
| --- | --- |
| `resume` does what a repeated `sort` does | every rule on sorts now applies to it; `resume-after-a-kill`, `resume-killed-at-every-step`, `resume-beside-a-live-driver` |
| it keeps the last `--workers` and `--max-cost` | the rules on limits let it allow nothing more; `resume-keeps-the-cost-limit`, `resume-is-billed-with-its-job` |
| it names a new file, unless the job has committed | `resume-after-the-input-has-grown` |
| a job with all its parts is never given up, and `cancel` says who won | `rival-races-the-last-parts` |
| nothing writes over a part before the commit | the rule `parts-are-only-created-before-the-commit` |
| superseded editions are gone before `sort` succeeds | the rule `superseded-parts-are-gone-at-success`; the scenarios in `repairs.py` |

## What ran

All figures are measured, with release builds on the stand-in, on 32 cores at a load of 40 to 310. No trial was repeated until it passed.

| build | what | first seeds | trials | failed | jobs that passed |
| --- | --- | --- | --- | --- | --- |
| f5efa062 | the commit's scenarios | 7100 | 57 | 1 | 56 |
| f0b50a73 with `resume` | the new scenarios, and their drafts | 8000, 8200, 8300 | 94 | 6 | 88 |
| the same | `--quick` | 8100 | 240 | 0 | 276 |
| 86f67cb3 | six of the scenarios, in every form of input | 8400 | 72 | 0 | 72 |
| with the store's copies, shortly before affb6706 | the new scenarios and the commit's | 8300, 8500, 8600 | 101 | 5 | 96 |
| 523c356f | `--quick`, with a look for open uploads; throttling; a mended step | 8700, 8800 | 251 | 1 | 294 |
| all | | | 815 | 13 | 882 |

Later commits were not run.

No run lost a record, gave a wrong result or left a superseded part. The 18 scripts that showed wrong answers at 73652c9e all pass, and each refusal among them names the right cause.
That for the late repair passes without testing anything, since it waits for a conditional write that no longer comes. The first new rule takes its place.

## Every failure

| trials | what happened | verdict |
| --- | --- | --- |
| `cancel-without-a-bucket`, 2 | the workers had stored the last part, so `cancel` refused. Once the scenario deleted a part first, it listed the dead bucket to find one | both were the checker's faults. Both seeds pass now that it is mended |
| `resume-keeps-the-cost-limit`, 2 of 4 | the driver had saved eight launches and sent one. The other seven were billed by estimate: 107% and 108% of the true GB-seconds, marked as estimated | the README's known issue for a tiny job whose driver was killed. The limit held. **Its odd seeds still fail**; a quick run plays an even one |
| a draft of `editions-are-written-after-the-commit`, 4 of 8, and those 4 again with the store's copies | `resume` outlasted the checker's 150 s | time only. Frozen workers held their slots for 60 s. Then each damaged part of 4 MB was read ten times at 4 MiB/s, by its writer and again by an inspector. The scenario's input and parts were made smaller, so **the draft's workload is still unmet** |
| `zombies-wake-after-the-end`, 1 | a worker woke after the clean-up, and gave up its request to open an upload, which the store had served | the upload stays until `clean`. It holds no part, so it costs nothing. The look for open uploads is not in the checker |

## The changed assertions

| change | verdict |
| --- | --- |
| about 20 tests and five scenarios delete a part before they give a job up | the new rule needs it, and has tests of its own. But the deletion marks the job as damaged, which switched off the check that no part is deleted before the outcome, just where `cancel` deletes parts. **Restored**, and now for every damaged job |
| `remains.rs` tried only `cancel` on a published result that has lost a part | **`clean` and `--restart` added** |
| `commit-beats-the-rival` had four repeats, not six | `clean` had moved to another scenario, so it was as strict. It has six again |
| the expected failure for a tiny job's bill steps by 25 ms, not 100 | as strict: it tries every moment that it did. But it stopped at the first wrong bill, so no later one was checked for being marked as an estimate. **It now tries all** |
| `--restart` finishes a job with all its parts, where it was refused | as strict: the same manifest and the same names are demanded |
| a damaged part's repair has a new name; a worker's persistence is tested after the commit; a lost first write is no longer tested as left alone | as strict. `evidence.rs` and `damage.rs` cover a store that damages or loses every part before the commit |
| the simulator's `cancel` may fail | as strict: without the safeguard it must still show the harm |
| results of 0.1 to 0.4 may gain a mark and a session | looser by those two names. No stored byte may change |
| workers' memory may climb again when parts are read | looser by one climb for each logged run, which starts at the smallest size |
| the throttled job's reads count its parts among what it must read | neutral: both jobs of the ratio have the same term |

## As a new user

A wheel was installed with pip, and 13 types of key were looked up as values of Python, pandas, NumPy and pyarrow. Two answers were wrong, and are mended:
a null of pandas or pyarrow was sought as the text `nan` or `None` and found nothing, and `by=["a,b"]` sorted by two other columns.
Times of day, durations and NumPy's booleans are refused as keys, with a message that asks for a number. A misspelt keyword whose value is `False` or `None` is ignored.

`doctor`, a dry run with no deployment and `deploy --print cloudformation` were given missing buckets, functions and files, on the stand-in and on moto. Each named the cause, and left nothing.

## What remains

- A write that the store finishes after its worker has ended could fill a superseded name, and no worker would delete it. I guessed that a stalled upload would show this.
  The stand-in drops one whose client has gone, so four trials showed nothing. It is reasoned, not seen; `verify` would name the file.
- A `resume` that inherits launches that were never sent waits 60 s for them, and counts their allowances. Above, it stopped at 56% of its limit.
