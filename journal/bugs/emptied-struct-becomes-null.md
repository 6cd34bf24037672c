# A struct that lost all the fields of one file became null

- **Found by:** an independent tester (a model).
- **How it showed:** `--drop s.a` gave a null where the other files, or JSON, give `{b: null}`.
- **Cause:** Only a leaf tells whether a struct is null, and none was kept.
- **Fix:** Such a file's rows keep one field under a mark until the last pass. The manifest says so, so that `verify --input` still reads the input of
  an earlier result as that job did.
- **Test:** `test_a_struct_that_loses_all_the_fields_of_one_file_is_not_null`, in `tests/interop/test_columns_values.py`.
- **Cost:** That field is decoded and sorted, though it is not stored.
