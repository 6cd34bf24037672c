# An inherited `--drop` spares a field in Parquet's strings

- **Found by:** an independent tester (a model).
- **How it showed:** A table stored `--drop ctx.email`. A week of Parquet with `ctx` as a string of JSON was stored with its addresses.
- **Cause:** Strings were excused, since an inherited name may have been a column of its own.
- **Fix:** Their values decide, as in CSV: one that may be an object stops the job. Refusing by type would have stopped a sound feed that has `user` beside a dropped `user.email`.
- **Test:** `tests/interop/test_iceberg_parquet_strings.py`.
- **Cost:** The first byte of each such string is looked at.
