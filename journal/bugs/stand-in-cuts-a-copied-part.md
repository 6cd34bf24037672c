# The stand-in cut a copied part short, and ignored the pages of ListParts

- **Found by:** an independent tester (a model), as leads.
- **How it showed:** UploadPartCopy of a range that passed the source's end gave 200 and a shorter part. S3 gives InvalidArgument
  (versity/versitygw, issue 610), so a wrong range of ours would have passed every test. ListParts gave all parts, whatever its marker and size.
- **Cause:** A copy's range was read as that of a GET, which is cut to fit. ListParts did not read those fields.
- **Fix:** A copy's range must name its first and last byte, and lie within the source. ListParts has pages.
- **Test:** `a_copied_part_is_never_cut_to_fit_its_source` and `a_list_of_parts_keeps_to_its_marker_and_its_size` in
  `crates/local-cloud/tests/store/unserved.rs`, which failed without it.
- **Cost:** None.
