# A file with two names was sorted twice

- **Found by:** an independent tester (a model).
- **How it showed:** With a `latest` link in an INPUT, or two INPUTs that meet through a link, each of its records was in the result twice.
- **Cause:** Files were compared by their paths, and only within a job of several INPUTs.
- **Fix:** Two local files with one ETag, which holds the inode, are refused, and both are named. It is a refusal because either name may be the one
  that is meant: they can differ in their folders' columns.
- **Test:** `a_file_with_two_names_is_not_sorted_twice` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** Equal files that a tool has joined by links are refused too, until they are copied.
