# One failed disk made objects unreadable, though sound copies existed

- **Found by:** an independent tester (a model).
- **How it showed:** One store of three could open its blobs and not read them. 15 of 60 objects gave 200 and a cut body on every try, and 4 of 30 keys could not be
  written (measured).
- **Cause:** A read tried the next holder only if the opening failed. Only failed writes made a store decline uploads.
- **Fix:** A read that breaks off goes on from the next holder, at the same byte. A failed read counts as a failure of the disk.
- **Test:** `objects_are_read_around_a_store_that_can_open_and_not_read_them` and `a_read_that_breaks_off_goes_on_from_another_copy` in
  `crates/local-cloud/tests/store/copies/disks.rs`. Both failed without it.
- **Cost:** None seen.
- **Wrong guess:** The [earlier fix](stand-in-failed-disk-not-copied.md)'s test counted the copies, and read none.
