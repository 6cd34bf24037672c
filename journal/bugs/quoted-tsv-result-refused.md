# A result of quoted TSV was refused as an INPUT

- **Found by:** an independent tester (a model).
- **How it showed:** Its own `27" screen` was malformed.
- **Cause:** Only the command said that quoting was sure.
- **Fix:** It is sure in a result's part.
- **Test:** `test_a_result_with_a_bare_quote_between_tabs_is_an_input`, in `tests/interop/test_columns_text.py`.
- **Cost:** None.
