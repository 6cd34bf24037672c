# At an upgrade, a folder of another fleet of 0.3.0 still erased its group

- **Found by:** an independent tester (a model), who tried the [earlier fix](stand-in-folder-of-another-fleet.md).
- **How it showed:** 20 of 20 objects gave 404, with no word. Beside folders that had a lineage, the group gave 503 and no store said why (measured).
- **Cause:** Folders of 0.3.0 have no lineage, so the highest term won.
- **Fix:** A majority has promised every true term, and keeps that on disk. So a store with no lineage does not stand if a majority of the voters hold tables and never promised its
  term, and says so. So does one whose term is later than those of folders with a lineage. This only narrows the trial vote, which the Spin model leaves out.
- **Test:** `nor_does_one_if_an_earlier_version_wrote_all` in `crates/local-cloud/tests/store/copies/disks.rs`, which failed without it.
- **What is left** (reasoned): A stray term is missed if failed elections had raised the others' promises above it.
- **Cost** (reasoned): At that one start, a disk that was set back beside one that lagged also gives 503, until the one that was set back is emptied.
