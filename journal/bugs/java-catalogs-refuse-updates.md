# Catalogs that are built on Iceberg's Java library refused two updates

- **Found by:** an independent tester (a model).
- **How it showed:** `compact --by` failed after its rewrite, and so did every `append` after `WRITE UNORDERED`. Up to Iceberg 1.8, so did an `expire` of several snapshots.
- **Cause:** An order that the table had already was named as the last added, and Java adds nothing then. Its older parser takes one snapshot in each removal.
- **Fix:** An order, a schema or a spec that the table has is named by its id. Each snapshot has its own update.
- **Test:** `test_only_updates_that_icebergs_java_library_takes_are_sent`, in `tests/interop/test_iceberg_verdicts.py`. A proxy makes Java's two checks there.
- **Cost:** A longer request.
