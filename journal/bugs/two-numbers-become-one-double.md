# Two numbers became one double

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `70368744177664.12` and `70368744177664.13` in one column were one value in Parquet, with exit 0. No release had this.
- **Cause:** They are the [two spellings](two-spellings-of-a-double.md) of one double, and each was allowed by itself.
- **Fix:** A writer uses only one. So a column is of doubles only if all its ties go one way, as with its padding. Otherwise it keeps its text, unless `--type` says it is of doubles.
- **Test:** `two_numbers_do_not_become_one_double` in `crates/cli/tests/jobs/floats.rs`.
- **Cost** (reasoned): A double of 16 characters or more is parsed once more, and formatted twice more if it has few binary places. Files from writers that round differently give strings, as in 0.4.0.
