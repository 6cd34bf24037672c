# A late `3` among `4.0` failed a conversion

- **Found by:** an independent tester (a model). 0.4.0 converted such a file, to strings.
- **How it showed** (measured): Under `--by x --to parquet`, with `89.27029418945312` and `4.0` in the sample, a later `3` or `2.50` failed the job.
- **Cause:** A key that is [taken for doubles](guessed-double-changes-values.md) had to pass the test of one padding, which keeps the versions `4.1` and `4.10` apart. But it is taken for doubles only
  if it has a halfway double of 16 or 17 digits, so it is no column of versions, and padding changes no value.
- **Fix:** Such a key takes any padding, as JSON's numbers always did. `007`, `+44`, `12E3`, a number that a double would round, and both spellings of one tie still fail the job. They may be codes or other numbers, and the error names both ways on.
- **Test:** `a_key_that_was_taken_for_a_double_takes_a_late_one_however_it_is_padded` in `crates/cli/tests/jobs/floats.rs`.
- **Wrong guesses:** That a fix would have to sort again from the start. And that padding was all: the tester's script still failed (measured), at `100000002004087730000.0` in DuckDB's JSON.
  Such a key now takes a double's shortest digits that are filled with zeros up to a `.0`, and so does a key with `--type double`, which the error had advised in vain. Digits alone may be an id, and still fail.
  The test is `a_key_of_doubles_takes_a_large_one_that_is_written_out_with_a_point`.
- **Cost** (reasoned): If both paddings are in the sample, the key is stored as strings, as before. So its type depends on where they are, though no value does.
