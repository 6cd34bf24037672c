# A table's partitions were judged by the names of their folders

- **Found by:** independent testers (models), in three separate runs.
- **How it showed,** all with exit 0:
  - After `dt` had gone from months to days, `delete` or `append --replace` of a month's first day removed the month.
  - `compact --unique-by --where "ver = '1.1'"` also removed rows from `1.10`, and from every file older than the partition. `cat` and `files` gave those too.
  - `k IS NULL` took `NA` and the string `__HIVE_DEFAULT_PARTITION__`, and `k = 'NA'` was refused.
  - `dt = '2026-12'` on days chose every partition.
- **Cause:** the typed values of a manifest were printed as a folder, and given to the pruner of raw input. That says whether any reading of a folder *may* match, and three commands took it for *matches*. A name meant whatever each file's spec called so.
- **Fix:** one `Selector` judges each file as all, none or unknown, from [typed values](../typed-partitions.md). With *unknown*, `delete` by columns and a plain `compact` read the rows, and the other commands refuse.
- **Tests:** `tests/interop/test_iceberg_selection.py`.
- **Tests that changed:** a condition may now mix names of months with their first days, which one test had expected to be refused. Another had expected a refusal for an unpartitioned file whose bounds rule the day out. Its file now has that day and another.
- **Cost:** `cat`, `files` and `compact --unique-by` refuse an older file that the condition may cut in two, until `compact` has divided it. All commands refuse a literal that would cut a period.
