# A job that lost a part just before its clean-up could never end

- **Found by:** an independent tester (a model).
- **How it showed:** The driver died at the mark of its clean-up, and a part was then lost. All intermediates were there, but `sort`, `clean` and `cancel` exited 1 for ever.
- **Cause:** There were two signs of "checked". `sort` went by the session, which is saved first, and the others by the mark. `status` also took an empty `_work/` for the mark, although intermediates expire.
- **Fix:** Without the mark, `sort` makes the part again. `status` goes by an empty `_work/` only for earlier versions, which left no mark.
- **Test:** `a_part_that_is_lost_just_before_the_clean_up_is_made_again` in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** Reasoned: one HEAD when `sort` is repeated.
