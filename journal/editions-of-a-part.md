# A repair is a new edition, and a result is its receipts

## The problem

A repair wrote over the damaged part under `If-Match`. A store that accepts the right bytes and keeps others gives the damaged part the ETag of a sound one, so that
condition stopped nothing. A write that was held up could land on the committed part, and be damaged in turn. [Three earlier attempts](bugs/late-repair-overwrites-a-part.md) showed that no
order of writes to one name is safe.

The commit also worked out each file's name from its job and its cell. That left no room for another name, nor for a cell with several files.

## Options

| option | verdict |
| --- | --- |
| **a repair creates the next name, `part-JOB-N-1.dat`** | built. Before the commit every write of a part is a create, which the store refuses however late it comes |
| only a part's creator writes over it, never retries, and takes a new name if a reply is lost | reasoned, not built. It leaves fewer editions, but needs a second kind of upload, and rests on no proxy ever repeating a request |
| a lost part takes a new name too | reasoned, not built. A create is safe there already, and each name that is given up is one that a slow worker can fill |
| an empty object keeps a superseded name taken | reasoned, not built. A reader of `part-*.parquet` fails on it |
| never repair, and fail the job | one damaged object would cost 10 TB of work |

## Which edition counts

The outcome holds only the manifest's CRC-32, and whoever finds it makes the manifest again. That worked because a job had one possible manifest. Now it can have several.

| rule | verdict |
| --- | --- |
| the last edition | a second driver's repair can add one after the commit, and the CRC would never fit again |
| the first sound edition | it cannot tell which one to mend once that is harmed |
| **the outcome names each later edition that was chosen** | built. It is empty, and not stored, unless something was repaired |

Before the outcome, a receipt names its cell's files. A cell with no receipt is sought under the name that counts, and only if that is wanting are its editions listed.
A worker that tallies is told the driver's choice. It takes a part with no receipt by the store's CRC, which is right only for the edition that the driver knows to have been read.

## Deleting the others

People read `part-*`, so a superseded edition must go. It is deleted after the manifest has been read back, from the listing that the last check makes anyway, and `sort` fails if it cannot be.
Deleting before the manifest would close a window of one listing. But if an outcome is lost, a sleeping driver can store another with other editions, and it would then delete listed files.
So only a stored manifest condemns a name, and only one whose listed edition is there. For the same reason a whole manifest is never written over.

A slow worker can create a superseded name after that. It reads the outcome after its last write, as before, and reads the manifest only if the outcome names another edition than its own.

## Wrong guesses

- I first gave every repair a new name. A local result loses its labels in the clean-up, so one that had also lost its manifest and outcome was made again in full, under names that no backup of its manifest had.
  `a_result_without_manifest_and_outcome_is_not_given_up` showed it. A repair now reads what is in its way, and gives a receipt for that if the bytes are right.
- The listing of parts stopped at the last cell's first name. Later editions are named to sort before the first, so that it still can, with no request more.

## What it gives and costs

Measured on the stand-in, through a proxy that holds a repair's write until after the commit, when the store damages it: 73652c9e answers 200 and `verify` fails; this answers 412 and `verify` passes.
The tests are in `crates/cli/tests/jobs/repairs.rs`.

A job with no damage makes the same requests as before. A store that damages every part now holds up to 24 editions of each until the job is resumed or cancelled, where it had 126 writes to one name.

## What remains

- After the commit a name is fixed, so a part that is harmed then is still mended in place. A mending write that is held up, and then damaged too, is noticed only by its own worker or by `verify`. That was [mended later](bugs/late-mending-lands-on-a-sound-part.md).
- A worker that is killed just after it has created a superseded name leaves it beside the result. `verify` names it, and `clean` or the same `sort` deletes it.
- Receipts, the tally and the proof take several files for a cell, but no worker stores more than one. A cell with no receipt is sought as one file, so its label would have to name the others.
