# One refused abort left the other uploads open

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** A proxy refused the abort of one upload among 1,100, as S3 would a key that is too long. `cancel` warned, and left most of the others open, so each could still have become a part.
- **Cause:** The first error ended all the aborts that were under way or to come.
- **Fix:** A refusal concerns only its own upload, and the listing moves on past those that stay. A denial is waited out once, for up to a minute, and then believed at once.
- **Test:** `test_an_upload_that_cannot_be_aborted_does_not_keep_the_others_open` in `tests/interop/test_late_writes.py`.
- **Cost:** None in a calm job.
