# One misread bit made a merge under `--unique` drop a key's only row

- **Found by:** an independent tester (a model).
- **How it showed:** Without TLS, one bit flipped in a download of the old result. The job exited 0 with 200,999 of 201,000 keys, and `verify --input` agreed. The opposite flip kept a duplicate.
- **Cause:** A merger learns the key before its first cell from a row that the previous merger accounts for. That second reading was in no proof, and its stretch's CRC comes too late or never.
- **Fix:** Each cell adds to its checksum of what it has taken the CRC of the key that it ends with, and subtracts that of the key that it began with. These cancel out only if all neighbours read their shared key alike. Otherwise the proof fails, and the parts are made again from proved bytes. Proving every stretch before its use was rejected, since each weekly merge would read its history twice.
- **Test:** `test_the_key_before_a_span_is_proved` in `tests/interop/test_misread_merges.py`.
- **Cost:** No request. Two CRCs of a key for each cell, and up to 30 more characters in its label (reasoned).
