# `sort` exited 0 when the store had lost `_SUCCESS`

- **Found by:** an independent tester (a model).
- **How it showed:** The store acknowledged the file and lost it. A second `sort` did not make it again.
- **Cause:** It was never read back, and the mark that follows it ends all checks.
- **Fix:** The look for the manifest that follows the write is now a listing, which shows both files. A lost one is written again, up to ten times. Then the command fails before the mark, so the next one stores it.
- **Test:** `test_what_the_store_accepts_and_loses_is_stored_again` in `tests/interop/test_beside_the_parts.py`.
- **Cost:** A LIST in place of a HEAD, once in a job.
