# A misread of input without a CRC was committed

- **Found by:** an independent tester (a model).
- **How it showed:** One flipped bit reached the result: on MinIO for objects with SHA-1 or SHA-256, and over loopback for objects with no checksum.
- **Cause:** A checksum that is no CRC was recognised only by `x-amz-checksum-type`, which MinIO does not send. Loopback and local files were trusted
  as TLS is.
- **Fix:** Any checksum header counts. Whatever has no CRC and does not come over TLS is read twice, local files included.
- **Limits:** Two reads cannot show damage that is in the store, or in the page cache.
- **Test:** `a_sha_counts_as_a_checksum_although_the_store_names_no_type` in `crates/engine/src/store/s3/tests.rs`, and
  `a_file_with_no_checksum_is_read_twice_unless_it_comes_over_tls` in `crates/cli/tests/jobs/input_checksums.rs`.
- **Cost:** The first pass reads such input twice (reasoned, not timed). A local file's second read is usually from the page cache.
