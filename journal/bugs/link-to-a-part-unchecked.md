# A link to a damaged part was merged

- **Found by:** an independent tester (a model), who tried the [fix of damaged parts](merge-takes-damaged-part.md).
- **How it showed:** `latest.csv`, a link to a part in which 200 had become 900, was sorted with exit 0. The part's own name was refused.
- **Cause:** Only a named file's own name said whether it was a part.
- **Fix:** A link's target says so too, and the file is held against the manifest beside the target.
- **Test:** `a_link_to_a_part_is_checked_as_the_part_is` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost** (reasoned): One `lstat` for each local file that is named.
