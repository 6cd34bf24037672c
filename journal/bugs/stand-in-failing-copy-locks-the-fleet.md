# One copy that could not be made locked a restarted fleet

- **Found by:** an independent tester (a model).
- **How it showed:** With one full disk under `--copies 3`, or one replaced disk and one unreadable file, a restarted fleet gave 503 to everything.
  It also refused the delete that would have ended that.
- **Cause:** The leader vouched for no store while any copy was lacking. It did not know who had lost it.
- **Fix:** Only the stores that [an entry names](stand-in-emptied-store-serves-early.md) wait. A copy's source is drawn from all holders, since one file may be unreadable.
- **Test:** `a_copy_that_cannot_be_made_holds_up_only_the_store_that_lost_it` in `crates/local-cloud/tests/store/copies/repairs.rs`, which failed without it.
- **Cost:** None.
