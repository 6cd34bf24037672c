# An expiry forgot a replacement of 0.11.0

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. 0.11.0 loses those rows too.
- **How it showed:** 0.11.0 replaced a day. After `compact` and `expire`, a repeat with a late file removed the corrected rows, with exit 0.
- **Cause:** only its snapshot showed that replacement, and only `append` copied it to the list of taken files.
- **Fix:** the commit that removes snapshots keeps such sequence numbers in the property `skysort.replacements`.
- **Test:** `test_a_repeat_keeps_its_rows_though_it_has_no_record`, with no append first, in `tests/interop/test_iceberg_replacing.py`.
