# Three refusals of `append` came late, never, or for no reason

- **Found by:** a developer (a model).
- **How it showed:** A column with a partition's name, or one nested too deep, was refused after the sort. `version-hint.text` as TABLE made a table inside the other. Manifests in bzip2 were called damaged.
- **Cause:** Only the commit knew the partitions' names. TABLE's name was judged too late. The Avro library was built without that codec.
- **Fix:** The job judges new columns as it fits them, TABLE is judged before any request, and the codec is built in.
- **Limits:** Text is judged by its header, or by the first row of each sampled file of JSON. A column that comes later shows only in the first pass: `test_so_is_one_that_the_first_row_of_json_lacks` is expected to fail.
- **Test:** `test_a_column_that_would_lock_readers_out_is_refused_before_the_sort`, `test_the_hint_is_not_taken_for_a_tables_folder` and
  `test_another_writers_manifests_may_have_any_codec`, in `tests/interop/test_iceberg_commits.py`.
- **Cost:** One more library.
