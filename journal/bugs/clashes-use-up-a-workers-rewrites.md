# A clash with another worker used up a rewrite

- **Found by:** a full run of the tests.
- **How it showed:** `a_worker_does_not_soon_give_up_on_a_committed_part_that_it_has_written` failed once at a load of about 280, with under 100 writes.
- **Cause:** By reading: a worker had 21 turns to mend a committed part, and one that a backup took counted among them. It passed 6 of 6 runs alone, and was not reproduced.
- **Fix:** Writes and clashes are counted apart, each up to that limit.
- **Test:** That one, unchanged.
- **Cost:** None.
