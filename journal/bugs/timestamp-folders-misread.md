# Engines misread the folders of timestamps

- **Found by:** an independent tester (a model).
- **How it showed:** DuckDB took `hour=2026-01-01` beside `hour=2026-01-01T09%3A00%3A00Z` for text, and Polars failed.
- **Cause:** A midnight lost its time, and every other time had a `Z`.
- **Fix:** If the sample has a time of day, all folders have one, after a space, and a `Z` only if the column has a zone. The manifest says so, and
  older ones keep their spelling.
- **Limits:** DuckDB takes a folder with any offset for text (measured with `Z`, `+00` and `+00:00`). Pass it `hive_partitioning = false`.
- **Test:** `test_engines_read_partitions_of_timestamps`, in `tests/interop/test_columns_values.py`.
- **Cost:** New folder names.
