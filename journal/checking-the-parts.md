# Checking the parts around the commit

This replaces the tally of [summaries-and-the-commit.md](summaries-and-the-commit.md).

## The problem

At 11ae44f the tally asked only whether each part existed, and it came before the outcome. A part that was emptied during
the last pass, or deleted while the driver waited to write the outcome, gave exit 0 and a manifest that lacked its records.
With only `outcome.json` missing, `cancel` deleted a committed result.

## What vouches for a part

| option | cost at 10 TB | built |
| --- | --- | --- |
| read the parts again | a fourth pass | only for a local part with no receipt |
| HEAD each, and compare the store's CRC with its label | 88,000 requests: 16 s at the store's limit (arithmetic) | only for a part with no receipt |
| **list them, and compare size and ETag with the writer's receipt** | 88 pages | yes |

The receipt is the part's summary and the ETag that its PUT returned. It travels in the worker's reply and in its attempt
record. The label gained the part's number and CRC-32, because a copy of one part over another keeps its label, and would
otherwise fail the proof for good where a repair will do.

## When to check

No check before the manifest is enough, since the driver can be held between the check and the write. So there is one after
it too, and the intermediates stay until that has passed. A part is a pure function of the job's records, so it can be
made again after the commit, by workers that are not told to look for the outcome.

Between the outcome and the manifest the parts are listed again only if writing the outcome took longer than the first
listing. Otherwise a second listing would be no fresher. From a laptop that is the usual case, and saves a listing.

I first let a repair overwrite whatever it found, as for intermediates. Fault history 580 showed the flaw: two drivers both
found part 72 missing, one repaired it and committed, and the other's worker then overwrote the committed part. A repair
now carries the ETag that was found damaged, and replaces only that.

## Who does it

The same code runs in the driver or on a worker. The driver keeps the outcome in both cases. Simulated under the main job's
conditions, one seed, from the last part to the manifest:

| input | parts | in the driver | on a worker |
| --- | --- | --- | --- |
| 10 GB | 1,506 | **0.63 s** | 0.73 s |
| 1 TB | 18,760 | 5.3 s | **1.3 s** |
| 10 TB | 87,996 | 19.2 s | **2.8 s** |

Both columns are of b525a86, with `DELEGATION_S` set to force each way. The worker's column includes the check after the
manifest; in the driver that takes a further 0.4, 4.0 and 18.6 s. The worker's tally of 1 TB first took 1.35 s, with 64 reads
in flight. With 256, and more pages of the listing at once, it takes 0.64 s.

So the driver does it unless a worker's link would save 0.4 s, which under those conditions is about 2,000 parts. The first rule
looked only at the driver's link. With workers held to 512 KiB/s, it spent 14 s of a 74 s job on the two invocations, for 3,780 parts.
The driver then took 0.25 s for 3,724, over loopback. `cancel` and `clean`
have no workers, and must be able to finish a commit themselves anyway.

Not built: one worker that tallies, decides and publishes. It would save an invocation, about 0.3 s, but a worker cannot
be stopped, so a job could commit after its user had pressed Ctrl-C.

## The manifest outranks the outcome

A manifest that lists a job's parts now means that it has committed, whatever its outcome record says or lacks. Every path
that deletes parts asks that question first. A damaged `job.json` no longer blocks clean-up, since each session also says
where the job's files are.
