# A catalog created a table over a folder's

- **Found by:** an independent tester (a model).
- **How it showed:** `append --catalog` with no `--location` exited 0 with a second table in the folder, after which the first could be neither read nor registered.
- **Cause:** Only a location that the user had named was looked at.
- **Fix:** No command uses an empty table of a catalog whose folder has another. The error says how to undo the creation.
- **Rejected:** A staged creation, to learn the folder first. Not every catalog has it.
- **Test:** `test_a_catalog_that_chooses_the_folder_of_a_table_hides_none_of_its_rows`, in `tests/interop/test_iceberg_restoring.py`.
- **Cost:** None.
