# `cat --key` refused a timestamp that `cat` had printed

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** DuckDB's `-infinity` is printed with the year -290308, which `--key` did not take.
- **Cause:** KEY was read as text's timestamps are, whose years have four digits.
- **Fix:** `cat` moves such a year by whole cycles of 400 years to read it.
- **Test:** `an_instant_of_any_year_is_found_as_it_is_printed` in `crates/cli/src/cat/key.rs`.
- **Cost:** None.
