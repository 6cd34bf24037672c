# A file's own column did not win over its folder

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--names id,v,dt` in `dt=` folders every row was malformed. So was a record with `DT` beside one with `dt`.
- **Cause:** A last column with a folder's name was taken to be lacking, and a folder's member was sought as a key is.
- **Fix:** A given name is a field, and a member may have any case.
- **Test:** `test_the_last_of_the_given_names_may_be_a_folders`, `test_a_member_wins_over_its_folder_in_any_case`, in
  `tests/interop/test_columns_names.py`.
- **Cost:** None.
