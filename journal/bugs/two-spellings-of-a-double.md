# Doubles that other engines printed became strings, and `cat` missed them

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `--to parquet` made strings of every column of 2,000 values of `bytes/1048576`, and a later sort put 10 before 9. `--type x=double` failed on such a key.
  `cat --key 89.27029418945312` found nothing, and `--through` left those rows out.
- **Cause:** That double is 89.270294189453125. Of its two shortest decimals Rust prints the higher, and DuckDB, pandas, Polars and pyarrow the even one. Only Rust's counted.
- **Fix:** Either fits a column of doubles. A key that is known to be of doubles sorts as its double. `cat` takes any rounding of a float that reads back as it for that float, and any other number as itself.
  Manifests hold keys, so their encoding stays.
- **Tests:** `crates/cli/tests/jobs/floats.rs`, and `a_single_is_found_by_its_spellings_and_by_no_other_number` in `crates/cli/src/cat/key.rs`.
- **Cost** (reasoned): Such a value is formatted three times more. A key's column is known only after the first pass has sorted by it, so the plan takes a key for doubles if its sample has
  such a value, and a [later one that would make it text](guessed-double-changes-values.md) fails the job. If the first comes after the sample, the key is sorted exactly and stored as strings, and a later sort of it asks for a type.
