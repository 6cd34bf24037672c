# What an earlier release left was misreported

- **Found by:** an independent tester (a model).
- **How it showed:** `gen` completed the files of 0.1.0 with other records, and printed a checksum that was not theirs. `status` and
  `--dry-run` offered to resume a job that only its own version can.
- **Cause:** The names of generated files had no version in them. Only a real `sort` compared the versions.
- **Fix:** The names depend on the version. `status` offers `--restart`, and `--dry-run` refuses as `sort` does.
- **Test:** `gen_does_not_complete_the_files_of_another_version` and `an_unfinished_job_is_resumed_only_by_its_own_version` in
  `crates/cli/tests/jobs/upgrade.rs`.
- **Cost:** After an upgrade, `gen` needs an empty folder.
