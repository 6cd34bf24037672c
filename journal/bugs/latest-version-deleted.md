# Pruning old versions undeleted an earlier job's records

- **Found by:** an independent tester (a model).
- **How it showed:** In a versioned bucket whose OUTPUT had been emptied, the next job brought the old sessions back, and was billed for them.
- **Cause:** The SDK gives versions and delete markers apart. They were joined with the markers last, and the first entry of each name was the one to
  keep.
- **Fix:** A listing of versions gives each name's latest entry first, whichever kind it is.
- **Test:** `the_latest_version_of_a_name_is_listed_first_even_if_it_is_a_marker` in `crates/engine/src/store/s3/tests.rs`.
- **Cost:** None.
