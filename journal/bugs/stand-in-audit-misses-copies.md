# Audits vouched for an emptied store that still counted as a holder

- **Found by:** an independent tester (a model).
- **How it showed:** Disks that were replaced in turn lost versions. Uploads that waited for an election were acknowledged with one copy.
- **Cause:** An audit looked entries up by name, and passed over one that had moved into its history meanwhile. An entry could name a run of
  a store whose successor had been audited already.
- **Fix:** An audit knows entries by their blobs. A change carries the run of each holder, and the leader refuses it if it has begun to
  audit another run. The election is unchanged, and the Spin model does not cover bytes.
- **Wrong guesses and what is left:** The first version of the first test passed without the fix: the audit of an empty folder is too short
  for anything to move.
- **Test:** `versions_that_move_while_disks_are_replaced_are_copied_again` and
  `an_upload_is_not_acknowledged_on_a_disk_that_was_emptied_while_it_waited` in `crates/local-cloud/tests/store/copies/disks.rs`.
- **Cost:** One more call for each upload, to its own store. Uploads to a store that has just restarted may get 503 until the leader notices
  it (reasoned).
