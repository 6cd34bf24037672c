# The parts are the evidence of a result

## The problem

A driver was killed just after its manifest, and someone deleted the manifest and the outcome. `cancel` and `--restart` then deleted all 4 parts of a result that `verify` had passed (measured on the stand-in).
Three earlier fixes had each added a sign of a lost manifest: [the mark and a session](bugs/cancel-deletes-a-swept-result.md), and [an old version](bugs/cancel-overlooks-a-deleted-manifest.md). Each is written after the manifest, so each left a window.
A job with no rows had the same hole from the other side: a restart over its damaged outcome was allowed because it had no parts to keep.

## The rule

A job whose parts are all there is never given up, unless a readable outcome says that it failed or was cancelled. Parts are stored before the commit, so this has no window. A job with no records has all its parts from the start.

| what the store shows | the parts are |
| --- | --- |
| plain parts as large as the input | all there; no other record is read, so a damaged stage changes nothing |
| a part or a blank for each cell of the last stage | all there |
| some parts, but the job's record or a stage is unreadable | taken to be all there |
| a gap in the numbers, but the intermediates are gone, and with them the blanks | taken to be all there |
| any other gap | not all there; the older signs still keep them |

## Options for such a job

All but the chosen ones were reasoned, not built.

| command | option | verdict |
| --- | --- | --- |
| `cancel` | commit the job | No. Parts are read back before a commit, which takes workers. |
| `cancel` | exit 1 | Chosen. It would have been too late a second later. |
| `--restart` | exit 1 | No. A pipeline that retries with `--restart` would be stuck for good. |
| `--restart` | resume | Chosen. The records are the same under every plan, and a committed job is treated so too. |
| either, if the input has changed | finish the old job without its input | No. A result that has lost its labels would be made again from the new input, fail, and be deleted under that outcome. |
| either, if the input has changed | exit 1, and name the files to delete | Chosen. |

For the same reason, a resume that finds its input changed records no failure while all the parts are there.

## What it cost

About twenty tests stopped a job just before its outcome in order to cancel it. Most now delete one part first. The checker's two races of `cancel` against the commit now hold the cancel's write from before the first part.
My wrong guess was that the stages were needed to count parts. The unfinished fixture of 0.1.0 has none, which led to the rule on sizes.
Reasoned: `cancel`, `clean`, `--restart`, and `status` of a job with no driver, each list the parts, and read the stages if there are some.

## What remains

A result with blanks (`--unique`, `--keep-together`) looks incomplete if a blank is lost or lies in a dead bucket while other intermediates stay. It can then be cancelled if its manifest, its outcome, its mark and its session's note are all missing too. That was [mended later](bugs/unnamed-cell-taken-for-unmade.md).
