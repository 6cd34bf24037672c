# A taken file was called changed, though it was not

- **Found by:** an independent tester (a model).
- **How it showed:** The same bytes came again as an upload in parts, and every later `append` failed.
- **Cause:** In S3 a file was known by its ETag, which depends on how it was uploaded.
- **Fix:** A file of the same size is read, and the ETag that it was taken with is worked out again.
- **Limits:** It is still refused beyond 1 GiB a listing, after parts of an unusual size, or under SSE-KMS, whose ETags are no MD5.
- **Undone:** A link such as `latest.csv` that had come to lead elsewhere was taken as a new file. A tester showed that DVC and git-annex edit a file
  in just that way, so its rows were doubled. The two cannot be told apart, and both are refused again:
  `test_a_link_that_leads_to_a_later_edition_of_its_file_is_refused`.
- **Test:** `test_the_same_bytes_may_be_delivered_again_in_another_way` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** Each run reads such files again.
