# One number in a list of strings stopped a week for good

- **Found by:** an independent tester (a model).
- **How it showed:** The error advised `--type` for `tags.list.element`, which failed in every spelling.
- **Cause:** A path could name only the members of objects.
- **Fix:** It may name a list's elements, as the error does.
- **Test:** `test_the_type_that_a_refusal_advises_may_be_of_a_lists_elements` in `tests/interop/test_iceberg_batches.py`.
- **Cost:** None.
