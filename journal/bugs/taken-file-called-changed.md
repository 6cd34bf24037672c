# A taken file was called changed, though it was not

- **Found by:** an independent tester (a model).
- **How it showed:** The same bytes came again as an upload in parts, and every later `append` failed. So it did once a link such as `latest.csv` led
  to the next week's file.
- **Cause:** In S3 a file was known by its ETag, which depends on how it was uploaded. A link was held to the bytes of its first file.
- **Fix:** A file of the same size is read, and the ETag that it was taken with is worked out again. A link's mark says where it led, and one that
  leads elsewhere stands for that file.
- **Limits:** It is still refused beyond 1 GiB a listing, after parts of an unusual size, or under SSE-KMS, whose ETags are no MD5.
- **Test:** `test_the_same_bytes_may_be_delivered_again_in_another_way` in `tests/interop/test_iceberg_batches.py`, and
  `test_a_link_may_come_to_lead_to_new_files` in `test_iceberg_append.py`.
- **Cost:** Each run reads such files again.
