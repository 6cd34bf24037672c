# A result that had lost its records and one blank was cancelled

## The problem

A job whose parts are all there is never given up. A cell that keeps no records has a blank among the intermediates instead of a part.
While any intermediate stayed, a gap in the numbers was taken for a missing part. So `cancel` deleted every part of a committed `--unique` result
that had lost its manifest, its outcome and one blank. A scratch bucket that is half-way through its expiry does the same. This was first reasoned, and then shown by a test.

## The rule

A gap is a missing part only if a receipt names that part, or if the job's sessions and its workers' records show that nobody made the cell.
Otherwise `cancel` and `--restart` refuse, and say that the same sort finishes the job, or which files to delete first.

| option | verdict |
| --- | --- |
| Delete the blanks last | Reasoned, not built. It covers only our own clean-up, and not expiry or loss. |
| Add up the parts' labels | Reasoned, not built. Under `--unique` a blank accounts for dropped records, so the sum is short either way. |
| Take every gap that has been made for a blank | Reasoned, not built. A job that had lost a real part could then not be cancelled. |
| Ask the table of attempts, and the receipts in the records | Chosen. Jobs of plain fixed-width records have no blanks, and read nothing more. |

## What is left

A session is saved only every few seconds. If its last save came before a blank was made, and the record of that blank's worker is lost too, the cell looks unmade.
With the manifest, the outcome and the blank also lost, and another intermediate still there, the store is that of an unfinished job, and `cancel` deletes its parts. It was [mended later](unnamed-cell-taken-for-unmade.md).
