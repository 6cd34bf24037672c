# A numbered folder was taken for Hive's

- **Found by:** an independent tester (a model).
- **How it showed** (measured): A CSV file in `base_2026001/` was refused because `base_2026002/` lay beside it, and no option helped. No release had this.
- **Cause:** The [look beside an INPUT](named-files-skip-their-markers.md) took any number of seven digits for a transaction.
- **Fix:** It asks for a leading zero, or for files that are named as Hive's are. The message also calls the current folder `./`, where it had nothing.
- **Test:** `a_numbered_folder_is_sorted_though_a_later_one_lies_beside_it` in `crates/cli/tests/jobs/lake_tables.rs`.
- **Cost** (reasoned): One outdated folder of a table with over a million writes goes unnoticed if its files have other names than Hive's.
