# `append` refused `paid=False/` beside files with their own booleans

- **Found by:** an independent tester (a model).
- **How it showed:** Such a week, or one with a null folder, was refused for a column of strings. 0.8.0 took it. A comparison with 0.8.0 showed the same for doubles, decimals, dates and times.
- **Cause:** Two guards from before [each row's own value was judged](folders-type-reaches-rows.md). One kept the table's type from the folders if a sampled file had the column.
  The other kept Parquet's booleans from any folder, for fear of `Y`, which `append` had since come to judge file by file.
- **Fix:** Both are gone. Of over 700 mixes of types, folders, values and formats, none that 0.9.0 took is refused or changed.
- **Wrong guess:** That only booleans needed the type.
- **Limits:** Where the column is new, `Y/` beside Parquet's booleans is true again, as in a sort or a first week. Parquet with its own times in UTC, beside Parquet under a folder that is null or has no offset, is refused as ever. Append the two kinds separately. `test_so_it_may_in_parquet_beside_times_in_utc` is expected to fail.
- **A regression:** If the table has strings, a null folder beside Parquet whose column is booleans, all null, is now refused. It was found too late to mend, and has an expected failure too.
- **Test:** `test_a_folder_may_stand_beside_the_files_own_booleans`, the one after it, and `test_a_folder_that_needs_its_type_may_stand_beside_any_sound_values`, in `tests/interop/test_iceberg_folders.py`.
- **Cost:** None. Some weeks are sampled once less.
