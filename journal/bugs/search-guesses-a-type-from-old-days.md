# `append --where` misses a passing row in a ruled-out folder

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--where 'dt=2 AND c IS NOT NULL'`, a row of `dt=1/` whose own `dt` is 2 was left out with exit 0, if its `c` was `NA` or text among numbers. `sort` keeps it.
- **Cause:** If the table lacks a compared column, the search of ruled-out folders guesses its type from those alone, and sets aside what does not fit (`crates/lake/src/session/search.rs`).
- **Fix:** None yet. It is what is left of [the skipped folder](own-value-in-a-skipped-folder.md).
- **Test:** `test_a_search_passes_over_no_row_for_a_type_that_it_has_guessed` is expected to fail.
- **Cost:** None.
