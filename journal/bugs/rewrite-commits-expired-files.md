# A rewrite committed files that `expire` had deleted

- **Found by:** an independent tester (a model).
- **How it showed:** The answer to a `compact`'s commit was held up, while that commit was rolled back and expired. The command offered the same files again, and no engine could read the table.
- **Cause:** Only a snapshot told that a rewrite had won, and the files were looked for only before the first offer.
- **Fix:** A property records each commit. A rewrite that has won and been rolled back is lost for good, by [one verdict](../one-verdict-on-a-batch.md) before each offer. The files are looked for each time too.
- **Test:** `test_a_rewrite_that_was_rolled_back_and_expired_is_not_committed_again`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** Up to 3.6 kB in each version of the table, by count.
