# A later header with a year in it was a row

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `id,name,2025` was committed.
- **Cause:** Any number excused the line.
- **Fix:** Years, and numbers that count the columns, do not.
- **Test:** `a_later_header_may_name_columns_by_years_or_months`.
- **Cost** (reasoned): Such a first row needs `--no-header`.
