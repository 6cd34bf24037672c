# One old version and one lost store made every leader of a group panic

- **Found by:** an independent tester (a model).
- **How it showed:** In a fleet of several groups, keys and listings gave 503 for good.
- **Cause:** An old version's copies were placed by the name of its history, which hashes to another group.
- **Fix:** They are placed, and counted, by the name of the object.
- **Test:** `old_versions_are_copied_again_in_a_fleet_of_several_groups` in `crates/local-cloud/tests/store/copies/disks.rs`.
- **Cost:** None.
