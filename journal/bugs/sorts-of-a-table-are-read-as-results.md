# The sorts in a table's `data/` are read as results

- **Found by:** an independent tester (a model).
- **How it showed:** `sort TABLE/data/` read the files of a first `append` that had not committed. `sort TABLE/data/*` of any table gave a deleted row back, and another twice (measured).
- **Cause:** Each sort there has a manifest, and a result was exempt from the search for a table above it. That search also looked only for `metadata/`, which comes with the first commit.
- **Fix:** An INPUT with a result that was made for a table is refused if `metadata/` or `_skysort/` above it shows one, or above where its links lead. The sort of an `append` is refused anywhere, as under `write.data.path`. The table itself can be the INPUT.
- **Test:** `tests/interop/test_iceberg_loose_sorts.py`.
- **Cost:** Two listings for each folder above such an INPUT.
- **Still open:** A rewrite's sort under a `write.data.path` outside the table's folder is taken for a result if no append's sort is named with it. Its manifest is like an export's.
