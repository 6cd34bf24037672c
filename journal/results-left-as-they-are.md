# Issues of results that 0.9.1 looked at, and left

## The scripts of 0.7's bugs

The 29 scripts about results were run once each on 0.9.0 (measured). 26 pass.

| script | verdict |
| --- | --- |
| a manifest lists a lost part | It shows. [No fix is possible.](bugs/manifest-lists-a-lost-part.md) |
| a late part stays | It cannot judge: its set-up needs a part to land after `cancel`, and none does. `test_a_late_file_does_not_land` has the case. |
| dead scratch buckets outlast the patience | It cannot judge. It waits for a PUT of a part, and parts are now uploads. A copy that counts their completions passes: the job made 98 cells again, and was still going when the script stopped waiting. |

## A lead that is no bug

*One dead scratch bucket makes a job drop the notes of the others' uploads.* The code had a branch that would, but a listing leaves a dead bucket out and never gives that error. The branch is gone.
On 0.9.0, with uploads that could not be listed and one bucket of four dead, `cancel` aborted all 14 uploads whose notes lay in the others, before it deleted a part (measured).
The three with notes in the dead bucket stayed open. The command said so, and named that bucket.

## No small and sure fix

These designs were reasoned, and none was built. Each issue stays open.

| issue | design | why not |
| --- | --- | --- |
| K46: phrases of the input stay in `_job/` | Keep the model of packed records among the intermediates. | It would be the only one that nobody can make again, so a scratch bucket's loss or expiry would end the job. |
| | Store the job's record again without it, at the end. | Racing drivers agree because that record is written once. A late write of it would bring a job back in an emptied OUTPUT. |
| K62: very slow workers never finish a large value | Shorten a file's reach after a timeout. | The cuts are stored, and a part's bytes must depend on the job alone. Other cuts need another stage, and every part made again. |
| K73: a held-up taking back stops another sort | Delete the record only if its ETag matches. | The second sort has joined that very record. |
| | Have that sort store the record again. | It cannot tell this from an emptied OUTPUT, where it must stop. |
| | Cancel the job, and delete nothing. | A refused sort would then leave records in someone else's folder. |
| K118: records and replaced files stay | Delete them sooner. | Each has a reader: a resume needs the intermediates, the bill a relay's records, and an old snapshot the files that `compact` replaced. Object Lock forbids it. A queue's entry and a refused job's lists were not looked at. |
| an abort may leave a piece of a check's copy | Abort once more when the copy has ended. | A copy is dropped only because it is slow, so its worker would wait, billed, for just the stragglers that the read is there to avoid. |
| | Leave that upload to the clean-up. | The last workers' copies still run then, and a worker that ends later would leave its upload open for good. No local store shows the fault, so neither could be tried. |
