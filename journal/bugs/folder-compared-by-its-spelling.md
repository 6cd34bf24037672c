# `--where` chose folders by their spelling, and rows by their value

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--type tenant=uuid`, folders in capitals were not read. Under `--type t=epoch_s`, every row of Parquet was said to differ from its folder. Beside doubles, `dose > 0.1` skipped the partition of the float 0.1, whose rows pass.
- **Cause:** A file is skipped only if no reading of its folder passes. The readings lacked the given type, unless the text was a figure anyway, and the floats that shortest digits stand for.
- **Fix:** Those are readings now, and so is a UUID, which other files or a table can call for. `append` skips by a folder of floats beside Parquet only if all readings agree.
- **Test:** `test_a_folder_of_uuids_is_chosen_by_its_value`, `test_a_folder_of_counts_since_1970_is_chosen_by_its_instant` and `test_a_partition_of_floats_is_chosen_as_its_rows_are`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** A folder within a float's rounding of a literal is read.
