# The manifests of a killed first `append` outlasted an erasure

- **Found by:** an independent tester (a model).
- **How it showed:** a first `append` died before its commit. After `delete` and `expire`, its manifests still had the erased value among their bounds, and `expire` named nothing.
- **Cause:** `expire` knows the manifests of lost offers by the table's UUID in their names. Each first `append` draws a UUID of its own.
- **Fix:** a first commit's manifests go under another UUID too, if one of them lists a sort that this table has committed or marked as lost.
- **Not chosen:** to delete them by their names alone. Another table may share the folder.
- **Tests:** `test_the_manifests_of_a_killed_first_append_go` and the one after it, in `tests/interop/test_iceberg_leftovers.py`.
- **Cost** (counted): `expire` reads each such manifest.
