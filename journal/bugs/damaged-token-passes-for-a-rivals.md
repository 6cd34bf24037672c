# A damaged version passed for a rival's

- **Found by:** an independent tester (a model).
- **How it showed:** One flipped bit in `skysort.commit` left a table that no command could open.
- **Cause:** A version without the offer's token was a rival's, even if this very write had stored it.
- **Fix:** A version of the same length that this write has stored is the offer's own, and is written again.
- **Test:** `test_a_version_whose_own_token_is_damaged_on_its_way_is_written_again`, in `tests/interop/test_iceberg_restoring.py`.
- **Cost:** None.
