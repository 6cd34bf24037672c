# One flipped bit in the manifest made `cat` answer wrongly

- **Found by:** an independent tester (a model).
- **How it showed:** `cat --key` missed a row, printed another header or panicked, after a flip at rest or on the way.
- **Cause:** The manifest was the one record with no checksum.
- **Fix:** It ends with `crc32`, of all bytes before that field. An older one is compared with its outcome by `cat`, `verify` and `status`, or else read until two readings agree. Each key must be a column.
- **Test:** `no_flipped_bit_makes_another_manifest` and `a_manifest_with_no_checksum_of_its_own_is_checked_by_its_outcome` in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** One more field, in every format. An older manifest with no `_job/` beside it still cannot show all damage at rest.
