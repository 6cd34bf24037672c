# A field that is nested at other dots reads as null

- **Found by:** an independent tester (a model).
- **How it showed:** Most rows had `{"u":{"id":{"x":1}}}`, and an unsampled one `{"u.id":{"x":1}}`. `--where u.id.x=1` left it out, with exit 0.
- **Cause:** Only two forms of a dotted name were known: all flat and all nested.
- **Fix:** A row or a file that lacks the column and has any other form of its name is refused, under a key, a condition or `--select`. Only the first eight dots count.
- **Test:** `test_a_field_that_is_nested_at_other_dots_is_no_null` in `tests/interop/test_where_shortcuts.py`.
- **Cost:** One more search of each record of JSON, for each name with two dots or more. It was not timed.
