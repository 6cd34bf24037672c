# A result's format, types and folders were guessed again

- **Found by:** Three independent testers (models).
- **How it showed:** A partitioned week of only nulls made strings of the other weeks' integers. Rows of partitioned JSON gained a null member. A part of CSV that began with `{}` was taken for JSON. The first of the weeks in `week=51/`, `week=52/` had a null `week`.
- **Cause:** A stopgap type counted as a stored one. A result's own partitions counted as folders of the input, and its first bytes decided its format. A folder that all INPUTs share gives no column, which held in the first week only.
- **Fix:** The manifest decides each. Partitions of two types are refused. The manifest also keeps the unused folders above INPUT, and a merge with other such folders gives the old rows their value.
- **Test:** `tests/interop/test_results_by_manifest.py`. `test_old_releases.py` compared one result of partitioned JSON with an answer that had the added null, and now expects the row as it is.
- **Cost:** None was found. Results of earlier releases do not name their folders, so their rows still get a null.
