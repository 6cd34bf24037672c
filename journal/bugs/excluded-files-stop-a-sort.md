# Files that the patterns left out stopped a sort

- **Found by:** an independent tester (a model).
- **How it showed:** A dangling link, a pipe, a name that is not UTF-8 or a closed folder failed the listing, under any `--exclude`.
- **Cause:** The listing failed before the patterns were applied.
- **Fix:** Such an entry is listed with its obstacle, and refused only if it counts. One that may be a folder, such as a link to a disk that is not
  mounted, counts unless the patterns leave out its name or all below it.
- **Test:** `only_what_may_count_has_to_be_readable` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** None.
