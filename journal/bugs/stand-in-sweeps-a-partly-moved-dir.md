# The stand-in deleted the objects of a partly moved `--dir`

- **Found by:** an independent tester (a model).
- **How it showed:** A store that started when only `blobs/` had arrived deleted every blob.
- **Cause:** A missing journal counted as an empty one, and blobs that no journal names are swept.
- **Fix:** A journal is made before any blob, so a store refuses to start on blobs without one.
- **What is left:** A journal of 0.9.1 that is cut between two lines has no watermark to show that.
- **Test:** `a_folder_whose_journal_has_yet_to_arrive_is_refused_and_keeps_its_objects`, in `crates/local-cloud/tests/store/journal.rs`.
- **Cost:** None.
