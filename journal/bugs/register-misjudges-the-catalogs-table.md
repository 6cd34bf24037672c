# `register` misjudged what the catalog had

- **Found by:** an independent tester (a model).
- **How it showed:** A table whose metadata spelt its folder as `file:`, `s3a://` or through a link was registered, called another's, and its folder opened again. Where a catalog had lost a table with a `write.metadata.path`, `register` put back the version of the day of the move.
- **Cause:** Locations were compared as text, and only `metadata/0*` counted as a sign of a catalog's commits.
- **Fix:** Locations are resolved. A closed folder is searched for later commits, as a half restored one is.
- **Test:** `test_a_table_that_spells_its_folder_otherwise_is_registered_and_closed` and `test_a_table_that_a_catalog_has_changed_and_lost_is_not_registered_as_it_was`, in `tests/interop/test_iceberg_register.py`.
- **Cost:** None.
