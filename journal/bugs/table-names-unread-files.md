# A commit named files that nobody had read back

- **Found by:** an independent tester (a model).
- **How it showed:** The store lost one upload of `snap-*.avro`. `append` exited 0, and no row of any week could be read. A flipped bit in
  `open-ID.json` or `taken-*.zst` stopped every later run.
- **Cause:** A table's objects were written once, and trusted.
- **Fix:** Each is read back, and written again up to ten times. A damaged `vN.metadata.json` is replaced only if it has this offer's snapshot id or
  ETag, since it may be a rival's. A damaged record of a batch counts for nothing.
- **Limits:** A version that is damaged ten times in a row, or whose command dies before it has looked, stays. Deleting it was rejected: damage on the
  way back looks the same, and others may have built on it.
- **Test:** `test_an_upload_that_is_lost_or_damaged_is_written_again` and the next, in `tests/interop/test_iceberg_commits.py`.
- **Cost:** One more read of each object (reasoned: 10 MB for 17,000 files, or 4 s at 20 Mbit/s).
