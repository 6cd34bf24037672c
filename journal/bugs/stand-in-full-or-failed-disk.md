# A full disk could not be freed, and a failed one was not routed around

- **Found by:** an independent tester (a model), and a review.
- **How it showed:** Deletes gave 503 for good, and the cloud could not start again. In a fleet, uploads to a store whose disk had failed
  gave 500 until it was stopped.
- **Cause:** A delete needs a line in the journal before its blob goes, and a start needs room for a second journal. A store was chosen for
  an upload whatever its disk did.
- **Fix:** A blob is refused unless it leaves 1 MiB and the journal's size free. A store whose disk has failed in the last 5 s declines
  uploads.
- **Test:** `blobs_leave_the_journal_room_to_be_written_anew` in `crates/local-cloud/src/store/blobs.rs`, and
  `uploads_go_around_a_store_whose_disk_has_failed` in `crates/local-cloud/tests/store/copies/disks.rs`. The first was seen to fail with the check for room taken out.
- **Cost:** Two system calls for each upload (reasoned).
