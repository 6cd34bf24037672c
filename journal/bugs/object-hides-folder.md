# An empty object `raw` hid all of `raw/`

- **Found by:** an independent tester (a model).
- **How it showed:** `sort s3://b/raw OUT` committed 0 records.
- **Cause:** Any key that answered a HEAD was the INPUT, and the prefix was never listed.
- **Fix:** The prefix is listed too. If it has files, an empty object is its marker, and any other is refused as ambiguous.
- **Test:** `an_object_does_not_hide_the_folder_of_its_name` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** One LIST for each object that is named as an INPUT. To name an empty object takes the right to list its prefix.
