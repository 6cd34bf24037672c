# A path or a column became shell syntax in advice

- **Found by:** an independent tester (a model), in `verify`. A search found 20 more places.
- **How it showed:** `verify` advised `skysort clean …/week 51; R&D`. Other messages put a column's name, which comes from the data, between
  bare single quotes or none.
- **Cause:** Only the command line's crate could quote, and the libraries word some advice themselves.
- **Fix:** `skysort_core::shell` quotes for all of them.
- **Test:** `crates/cli/tests/jobs/quoted_advice.rs`, for an OUTPUT, an INPUT and a column.
- **Cost:** None.
