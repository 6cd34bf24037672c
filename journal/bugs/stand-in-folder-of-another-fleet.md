# A folder from another fleet erased every acknowledged write of its group

- **Found by:** an independent tester (a model).
- **How it showed:** It had the highest term, won the election, and 20 of 20 objects gave 404.
- **Cause:** Nothing told one fleet's terms from another's.
- **Fix:** A group's first leader draws a lineage, which each term hands down. A store neither votes for another lineage nor takes its
  updates, and says so. Within one lineage the rules are those of the Spin model, which is unchanged.
- **Wrong guesses and what is left:** Numbering terms by the clock would have mended only the case in which the stray folder is the older. A
  folder that 0.3.0 wrote has no lineage until its first election here, and is [told apart by its term](stand-in-stray-folder-at-an-upgrade.md).
- **Test:** `a_folder_of_another_fleet_erases_nothing` in `crates/local-cloud/tests/store/copies/disks.rs`.
- **Cost:** If the whole fleet restarts beside such a folder, the group gives 503 until it is emptied.
