# Hive's transactions went unnoticed behind links, and with long ids

- **Found by:** an independent tester (a model).
- **How it showed** (measured): A row was doubled.
- **Cause:** Only paths as typed, and ids of seven digits, were looked at.
- **Fix:** Links into two such folders are refused. Longer ids count with files that are named as Hive's.
- **Test:** `hives_transactions_are_recognised_behind_links` and `hives_long_write_ids_are_told_from_dates_by_their_files`.
- **Cost** (reasoned): None. One such folder alone is still sorted.
