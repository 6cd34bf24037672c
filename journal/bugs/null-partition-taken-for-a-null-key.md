# A null partition stopped `compact --unique-by`

- **Found by:** independent testers (models).
- **How it showed:** duplicates in the partition where `country` is null were refused as "duplicates of a null in --unique-by", though no `event` was null. The way on, `--equal-nulls`, turned the true guard off. `sort` counted `dropped_nulls` likewise.
- **Cause:** a job's keys start with its partitions', and a null in any of them counted.
- **Fix:** a partition's null counts only if the user has named its column among those that tell duplicates (`Table::lacks_identity`).
- **Test:** `test_a_null_partition_is_a_null_key_only_if_it_is_named`.
- **Cost:** none.
- **Rejected:** never counting a partition, which would have lifted the guard from `--unique-by tenant,seq` in a table by `tenant`.
