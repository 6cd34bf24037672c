# `--replace` removed corrected rows that it had no record of

- **Found by:** independent testers (models), in the fixes for 0.12.0.
- **How it showed:** a plain `append` took one of two corrected files, and `--replace --include 'corrected-*'` then removed its rows with exit 0. So did a repeat after a late file, if 0.11.0 had made the first run, or a cleaner had deleted its record.
- **Cause:** a taken file with no record was held to be a faulty one. A missing record proves nothing.
- **Fix:** it is held so only if the command names the whole feed, and no replacement without a record can have rows among those that would go. [Otherwise the command is refused](../repeating-a-replacement.md#taken-files-that-no-record-has), and names a way on.
- **Tests:** `test_it_is_refused_if_it_chooses_a_corrected_file_that_a_plain_append_took_first` and the three after it, in `tests/interop/test_iceberg_replacing.py`. A table that 0.11.0 had made was tried too.
- **Cost** (reasoned): each `--replace` reads the whole list of taken files. One whose INPUT is a part of the feed, with the faulty files in it, now needs `--include`.
- **What is left:** a command that names the whole feed still removes corrected rows that a plain `append` took first. That is an expected failure in `test_iceberg_known_issues.py`.
