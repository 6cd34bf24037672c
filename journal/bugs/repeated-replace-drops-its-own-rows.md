# A repeated `--replace` removed its own rows

- **Found by:** independent testers (models).
- **How it showed:** `append --replace` committed, or lost a file to a plain `append`. Run again with one more file, it replaced the corrected rows by that file's. Their files stayed taken.
- **Cause:** The guard against that knew only what its own process had seen.
- **Fix:** Each replacement [stores its files' names](../repeating-a-replacement.md) before it sorts. A later one is refused if it names such a file that has been taken, and would remove rows that satisfy the earlier condition.
- **Test:** `test_a_repeat_after_a_late_file_is_refused_and_its_ways_on_lose_nothing` and `test_it_fails_each_time_if_a_plain_append_has_taken_its_files`, in `tests/interop/test_iceberg_replacing.py`.
- **Cost:** A second correction of a day must name only its own files. The year's model corrects one month twice from one INPUT, and now passes `--include`.
