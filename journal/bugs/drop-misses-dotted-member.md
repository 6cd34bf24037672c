# `--drop a.b.c` missed a member `b.c` of `a`

- **Found by:** an independent tester (a model).
- **How it showed:** A table that drops `attrs.user.email` gained that column, in a week that had `{"attrs":{"user.email":…}}` only beyond the sample.
- **Cause:** A name that the sample lacked was read as wholly flat or wholly nested.
- **Fix:** Each dot of a dropped name may lead into an object or be part of a name, whatever the sample has.
- **Test:** `test_a_dropped_name_may_have_any_of_its_dots_in_a_members_name`, in `tests/interop/test_where_shortcuts.py`.
- **Cost:** Beyond ten dots, the further ones are all read alike.
