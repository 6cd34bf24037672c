# Storing parts by uploads that can be revoked

## The problem

Nothing can stop a PUT that is on its way. It lands if its name is free: after `cancel`, once a superseded edition has been deleted, or in an emptied OUTPUT.
If its worker is dead, it stays among `part-*`. [Sweeping at the commit](bugs/late-part-beside-a-result.md) removes only what has landed by then.

## The rule

A worker opens a multipart upload, then reads the job's outcome and its record, and only then completes the upload. Whoever acts on an outcome first aborts the job's uploads.
An upload that was open by then is aborted or has landed. One that is opened later finds the outcome. The two reads go beside the bytes, so they cost no time.

| case | what covers it |
| --- | --- |
| OUTPUT is emptied, so the outcome is gone | The record is read after the outcome, and is gone too. |
| it is emptied under a running job | The next job aborts the uploads of all others as it begins. A part that has landed by then stops its commit, by name. |
| a part is mended after the commit | Only the record is read. |
| an upload is aborted while its job goes on | The worker opens another, so an abort is always safe. |
| a local OUTPUT | The upload is the temporary file. Deleting it makes its rename fail. |

## What the stores say

S3's side was read in the API reference that comes with its Rust SDK. MinIO 2025-01-20 and moto 5.2 were tried.

| fact | consequence |
| --- | --- |
| S3 answers a clash of conditional completions with 409, and wants a new upload | So does `InvalidPart`, or a completion that finds no upload and no object. |
| S3 may keep a piece that was under way during an abort | A worker aborts again once its own piece has ended. |
| S3 goes on from `upload-id-marker` by the ids' order | A listing moves on only past a page with nothing to abort. |
| completing under SSE-KMS takes `kms:Decrypt` | The deployed roles had that already, and the rights to list and abort in outputs. |
| MinIO takes a listing's prefix for a whole key | The prototype would have aborted nothing there. With no prefix MinIO lists all uploads, even of other buckets, so those are filtered. |
| that listing comes from the server's memory | [Workers note their uploads](bugs/restarted-minio-hides-uploads.md). |
| moto answers 500 for an aborted upload | A late worker tries until its patience ends. Nothing lands. |

Neither the reference nor the user guide's overview of multipart uploads says what an abort does to a completion that S3 has begun. Both give an upload one end, completed or aborted, and the only race that they
name is that of a piece. So it is assumed that one of the two wins before the abort is answered. That is not true of every store: SeaweedFS's maintainer says in its pull request 11025 that a completion under way can land later.

A store that ignores `If-None-Match` on a completion is still safe: a second copy can land only before the last listing, which compares ETags.
One that refuses the upload with 400, 405 or 501 gets a plain PUT after the same two reads, and so has the old weakness. [The user is told.](bugs/unlisted-uploads-stop-a-sort.md)

## What the prototype got wrong

It broke 23 tests, and 0.8.0 was released without it.

- **Uploads stayed open** after a lost reply to their opening. A worker now counts its tries, and on finding its job ended aborts all uploads of the names that it has not closed. The clean-up aborts once more.
- **Nothing was hedged.** Openings and completions now race a second try as listings do, and pieces as PUTs do.
- **A part counted as one write.** The planner, the allowances and the estimates count three. An estimate spread them over a worker's whole life, which put a live bill 13% too high; they now begin when its first part is made.

The planner now makes parts larger, and so met two faults that were there before:

- [Replies that waited on a slow link made their workers overdue](bugs/waiting-replies-pass-for-overdue.md).
- The bill of a cancelled job missed a record that was renewed between its reading and its deletion.

## Tests that depend on their draws

Twice, a new job was made to abort before it listed, and not beside that. The one more round trip shifts the simulator's random draws, and four of its tests then failed:

| test | with that round trip |
| --- | --- |
| `the_bill_of_a_sort_that_has_replaced_slow_workers_is_true` | 94.2% of the true bill at seed 10, where it needs 95% |
| `invocations_that_run_twice_keep_near_the_cost_limit` | 1.064 times the limit |
| `so_it_does_if_some_of_those_drivers_are_frozen` | 1.024 times the limit |
| `six_long_jobs_that_detach_together_all_commit` | over 30 s to detach |

Each was later run on many seeds (simulated):

| test | what was behind it |
| --- | --- |
| the first | No failure in 200 seeds, but every bill was low: 96.1% to 98.9%. In the one that was read, the only estimates were five workers that outlived the job, which would make each about a second short. That is not mended. |
| the second | [Twins did their work twice.](bugs/twins-do-the-work-twice.md) Its successor allows nothing over the limit. |
| the third | [Silent drivers were counted too low.](bugs/frozen-drivers-pass-the-limit.md) |
| the fourth | [The first job kept the slots of others' standbys](bugs/first-job-keeps-standbys-slots.md), in half of all seeds. |

A wrong guess at the first was that the simulator kept a link booked for a dropped download. It did, and no longer does, but the figure stayed the same.

## What it costs

A part takes two more writes and two reads, and a job three more listings. The planner answers with larger parts, and so with larger mergers.
These are simulated, with `--kill 1% --slow 1%`. "Before" is from [the simulator's page](../docs/internals/simulation.md), which mostly has the worst of 10 seeds.

| job | before | after | seeds after |
| --- | --- | --- | --- |
| 10 TB of clicks | 169 s, $4.63 | 167 s, $5.52 | worst of 3 |
| 10 TB, incompressible | 222 s, $5.82 | 220 s, $6.49 | 1 |
| 10 TB of gzip JSON Lines to Parquet | 84 s, $5.43 | 79 s, $5.53 | 1 |
| 10 TB of clicks on one bucket | 214 s, $5.02 | 224 s, $5.60 | 1 |
| 100 TB of clicks on 10,000 workers | 350 s, $63 | 393 s, $88 | 1 |
| 100 GB, incompressible; "before" is 0.8.0 with the same seeds | 11.8 to 12.8 s, $0.26 to $0.30 | 14.1 to 17.2 s, $0.35 to $0.36 | 3 |

The prototype kept the old plans, and took 168 s and $5.21 for the first row. So the planner is probably too wary of OUTPUT's rate of writes.
Local plans are unchanged.

On real processes, `benches/measured.py 4GB-mission --seed 1` took three turns with each build, on a virtual machine of 32 AMD EPYC cores that ran nothing else (measured).
That compares all the changes between the two, and not uploads alone. The seed killed one worker in each run of the later build, and none in the earlier's.

| build | seconds | cents | requests | invocations |
| --- | --- | --- | --- | --- |
| 44907103 (0.7) | 45.3 to 45.5 | 2.43 | 10,681 to 10,719 | 168 to 169 |
| c4fa397b | 47.3 to 47.5 | 3.08 to 3.11 | 13,733 to 13,922 | 210 to 219 |

The calm job of the simulator's tests of `--max-cost` went from $0.01736 to $0.02179, and its forecast from $0.01716 to $0.02164. Their limit of $0.02 would have refused it,
so that was multiplied by the same 1.26. The limit of the test with an outage got the difference, $0.0045.

## Other options

All were reasoned, not built.

| option | verdict |
| --- | --- |
| mend in place, so that no name of a job is ever vacated | It costs nothing, but does not help after `cancel`, and fails where a store keeps damaging one name. |
| keep a vacated name taken by an empty object | A reader of `part-*.parquet` fails on it. |
| store under `_work/`, and copy | It takes two writes, but each worker waits for a whole copy, and one that is under way cannot be stopped. |
| wait until no worker can be running | That is 15 minutes after a kill, and a store can finish a write later still. |

## No way round them

0.9 went on without the right to abort, or without multipart uploads, and warned. A part could then land after `cancel` had exited 0, which broke a promise.
Now a driver lists the uploads, and aborts one that does not exist, before it begins or resumes a job. That costs two requests, and it stops if either is refused.
The plain write and the [emptied piece](bugs/late-part-where-aborts-are-denied.md) are gone.
