# Storing parts by uploads that can be revoked

This was tried, works for its purpose, and is not merged.

## The problem

Nothing can stop a PUT that is on its way. It lands if its name is free: after `cancel`, or once a superseded edition has been deleted. If its worker is dead or has moved on,
it stays among `part-*`. [Sweeping at the commit](bugs/late-part-beside-a-result.md) removes only what has landed by then.

## The attempt

A worker opens a multipart upload for each part, then looks for the job's outcome, and only then sends and completes it. Whoever has stored an outcome aborts the job's open uploads.
So an upload is either aborted, has landed before the last listing, or is never sent.

Measured on the stand-in, once each: a held-up first edition no longer doubled the rows, and no worker could store a part after `cancel`. A part that was
[written again within a second](bugs/part-written-again-after-its-check.md) was caught too, since a PUT gives another ETag than an upload.

Simulated, with `skysort simulate --size SIZE --kill 1% --slow 1% --seed 0` and the planner unchanged:

| job | one PUT | an upload |
| --- | --- | --- |
| 10 TB of clicks | 167.0 s, $4.60 | 168.4 s, $5.21 |
| 10 TB of random records | 219.9 s, $5.80 | 222.1 s, $6.49 |
| 100 GB of clicks | 11.7 s, $0.26 | 16.6 s, $0.30 |

## Why it is not merged

It failed 10 of the simulator's tests, and 13 of the 161 tests of whole jobs that were run. Many only count PUTs, but these are faults of its own:

- Three histories ended with an upload left open.
- The planner, the allowances and the estimates of killed workers all count one write for a part. A calm job was stopped by a limit of 1.5 times its forecast.
- An overloaded store failed its test, and a resume after an interrupt took 37 s for 32. No request of such an upload is hedged.

It has also to be tried on MinIO, and needs a way for stores that lack conditional completion. There was no time to mend all that and test it, and every job would depend on it. [The prototype](uploads-that-can-be-revoked.patch) is kept as a patch.

## Other options

All were reasoned, not built.

| option | verdict |
| --- | --- |
| mend in place, so that no name of a job is ever vacated | It costs nothing, but does not help after `cancel`, and fails where a store keeps damaging one name. |
| keep a vacated name taken by an empty object | A reader of `part-*.parquet` fails on it. |
| wait until no worker can be running | That is 15 minutes after a kill, and a store can finish a write later still. |
