# Late workers left records behind, or deleted too early

**Found by** the project's own test `a_worker_tallies_and_publishes_a_result_of_many_parts`, which failed in 4 runs of 26 under load. An independent tester (a
model) made it repeat, and found the second fault.

**How it showed.** A tallying worker that had been replaced woke after the clean-up, and its record stayed. And a late merger deleted empty parts between the
outcome and the manifest, which needs them.

**Cause.** Workers took the outcome as the sign that the clean-up had begun. A tally runs on both sides of the outcome, so it never looked, and neither did a
worker that made a part again.

**Fix.** After a commit, the clean-up begins by storing a mark. Every worker of a job looks for the outcome after its last write, and after a commit removes what
it wrote only if the mark is there too.

**What remains.** A worker that is killed between a late write and that look leaves the write for `clean`. Nothing can prevent that: S3 cannot make one
object's creation depend on another's absence, a request that is on its way cannot be recalled, and no process is left to delete it. Such a part is in no manifest.
`a_worker_that_is_killed_after_a_late_write_leaves_nothing` is expected to fail.

**Test.** `a_late_worker_removes_its_writes_only_once_the_clean_up_has_begun`.

**Cost.** One more HEAD for a worker that ends after a commit, and one for each worker that writes parts.
