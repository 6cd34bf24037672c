# `cancel` deleted a result that had lost its manifest and its outcome

**Found by** an independent tester (a model).

**How it showed.** With both files gone, `status` called the job abandoned, and `cancel` or `--restart` deleted every part, with exit 0.

**Cause.** Only those two files counted as proof of a commit. The mark of the clean-up, and a session's time of commit, are also written only after one.

**Fix.** If either is there, and so is a part, `cancel` and `--restart` refuse and write nothing. No clean-up deletes the parts under another outcome.
The same sort stores both files again. A result of 0.1.0 has neither sign, and a session that does not answer within 5 s gives none.

**Tests.** `a_result_without_manifest_and_outcome_is_not_cancelled`, `nor_is_it_cleaned_away_under_another_outcome` and `one_whose_parts_are_gone_too_is_replaced`.

**Cost.** Ending a job that has no result looks for the mark and reads the sessions, up to three times (reasoned).

**Beside it.** The docs said that `cancel` and `clean` store a lost manifest. They cannot for a local table that has been cleaned up, since its labels are gone.
The docs and the error now say that the same sort does: `clean_names_what_stores_the_lost_manifest_of_a_local_table`.
