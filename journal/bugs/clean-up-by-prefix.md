# The clean-up deleted other programs' files, and missed one of its own

- **Found by:** an independent tester (a model).
- **How it showed:** `.part-….crc` and `part-….bak` were deleted. The temporary file of a manifest stayed.
- **Cause:** It deleted by the prefix of the parts.
- **Fix:** It deletes names that parse as parts, labels, and temporary files, which now end in `.skysort`. It tidies after the manifest too.
- **Test:** `a_clean_up_takes_its_own_hidden_files_and_no_others_that_are_named_after_a_part` in `crates/cli/tests/jobs/other_jobs.rs`.
- **Cost:** Temporary files that an earlier version left beside its parts stay.
