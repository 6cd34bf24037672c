# A result that was converted later joined folder values

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `v=4.1` and `v=4.10` gave 100 rows of 200 with `--unique`.
- **Cause:** Only JSON and Parquet results noted their folders.
- **Fix:** Every result does. On conversion, values that may get a type count as parsed.
- **Test:** `a_result_that_is_converted_later_remembers_its_folders`.
- **Cost** (reasoned): A little more in manifests of text.
