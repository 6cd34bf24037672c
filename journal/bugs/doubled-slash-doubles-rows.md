# On MinIO, a doubled slash made a taken file new

- **Found by:** an independent tester (a model).
- **How it showed:** `s3://lake//raw/a.csv` added the rows of `raw/a.csv` again.
- **Cause:** MinIO takes both for one object, and S3 for two.
- **Fix:** Such an INPUT is given single slashes if both spellings have the same ETag. A file that was taken under the doubled one is known under the
  other.
- **Test:** `test_a_doubled_slash_does_not_make_a_file_new` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** Two requests for each such INPUT.
