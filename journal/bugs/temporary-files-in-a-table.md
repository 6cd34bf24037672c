# A killed local `append` left a temporary file

- **Found by:** the checker's `append-free-for-all@local`, 4400039 and 4400041.
- **How it showed:** `TABLE/_skysort/.open-ID.json.XXXXXX.skysort` stayed for good. So could such a file in `metadata/`.
- **Cause:** Only a job's own folder was tidied.
- **Fix:** Each `append` and `compact` ends by deleting the temporary files in both folders. A live writer that loses its own writes it again.
- **Other options (reasoned, not built):** An age limit leaves young files, and still harms a paused writer. A lock on the file fails on shares that have no locks.
- **Test:** `test_an_append_removes_the_temporary_files_of_a_killed_one` in `tests/interop/test_iceberg_append.py`, and `a_write_outlives_the_loss_of_its_temporary_file` in `crates/lake/src/objects.rs`.
- **Cost:** Two local listings.
