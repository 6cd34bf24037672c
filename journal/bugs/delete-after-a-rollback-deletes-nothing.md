# After a rollback, a repeated `delete` removed nothing

- **Found by:** independent testers (models).
- **How it showed:** A `delete` or `compact --unique-by` died just after its commit, which was rolled back. Run again, it exited 0 with the rows still there.
- **Cause:** The open batch was taken up, and counted as committed since some snapshot named it, though main had left that.
- **Fix:** A stopped batch is taken up only if [one verdict](../one-verdict-on-a-batch.md) calls it possible. A rewrite is committed only while main descends from it, or if that has expired, lacks its outgoing files.
- **Test:** `test_a_command_that_died_after_its_commit_is_done_again_after_a_rollback`, in `tests/interop/test_iceberg_verdicts.py`.
- **Cost:** One more parse of the manifests for each stopped batch that fits.
