# Spark gave a `max` that no row has

- **Found by:** an independent tester (a model).
- **How it showed:** Under `write.metadata.metrics.default=full`, for strings of over 256 bytes.
- **Cause:** Spark then answers from the manifests, whose bounds were cut at that length.
- **Fix:** In that mode a column whose bounds are cut has none.
- **Test:** `test_full_metrics_have_no_bounds_that_are_cut` in `tests/interop/test_iceberg_manifests.py`.
- **Cost:** No file is skipped by such a column.
