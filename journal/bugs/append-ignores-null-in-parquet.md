# `append` ignores `--null` in Parquet's strings

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Under `--null -`, a week of CSV stored nulls and a week of Parquet stored `-`, with no word of it.
- **Cause:** `append` allows the option for Parquet, since one weekly command may meet either format. Only strings that `--type` converted were read with it.
- **Fix:** The columns of strings that join a table are read as text if it has words for null.
- **Still open:** Strings inside a struct, a list or a map keep the word. Only top-level columns can be converted. That test is expected to fail.
- **Test:** `tests/interop/test_iceberg_parquet_strings.py`.
- **Cost:** Under `--null`, such strings are copied once more and must be UTF-8. It was not timed.
