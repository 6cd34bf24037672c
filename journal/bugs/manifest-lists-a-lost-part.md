# A manifest listed a part that was lost while it was on its way

- **Found by:** an independent tester (a model).
- **How it showed:** The write of the manifest was held up, a part was deleted, and the driver was killed. The manifest landed, and listed the missing file until `sort` was run again.
- **Why no fix is possible:** A write to S3 can depend only on the object that it replaces. So take two histories in which every process is dead before the manifest lands: the part is lost just before that, or just after.
  Every request and answer is the same in both, and so is the store at the end. The second is the loss of a stored file, which no writer can prevent.
- **What holds:** No command has succeeded, `_SUCCESS` is absent, `status` does not say `committed`, and every reader in skysort names the missing file. The intermediates stay, and the same `sort` makes the part again.
- **Test:** `a_manifest_that_is_held_up_lists_no_part_that_is_lost_meanwhile` in `crates/cli/tests/jobs/late_files.rs` is expected to fail.
