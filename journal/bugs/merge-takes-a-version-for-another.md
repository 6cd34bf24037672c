# A merge took `3.10` for `3.1`

- **Found by:** the [laws](../one-binding.md#the-laws), which then exempted it.
- **How it showed:** One week had `3.10` and another `3.1`. Converted together they stay text. Converted apart both are 3.1, and a merge under `--unique` dropped one, with exit 0.
- **Cause:** A merge looked only at the stored types, though each manifest has the fractions that its text had.
- **Fix:** It compares those, also with its own text, and hands them on to the next merge. One number in two spellings is refused. `--type COLUMN=double` says that they are amounts, once and for all later merges.
- **Not built:** To keep a lone `3.10` as text. A week of such versions has the same bytes as a week of prices, so no rule can be right for both. `test_a_conversion_keeps_a_lone_version` is expected to fail.
- **Limits:** A column with over 500 different fractions counts as amounts. Merges hand on 2,000 in all, the smallest columns first. A merge by 0.8.0 handed on none, and an Iceberg table's type is the user's word.
- **Test:** `test_a_merge_takes_no_version_for_another` and the next in `tests/interop/test_columns_conversion.py`; `versions_sort_alike_before_and_after_weeks_are_converted` in the laws.
- **Cost** (reasoned): A few prices whose writer has changed its padding need that option once. A merge's tasks and its manifest grow by up to 15 kB.
