# A folder's value could not join floats of 32 bits

- **Found by:** a developer (a model), as a limit of the [fix for folders beside Parquet](folder-values-beside-parquet.md).
- **How it showed** (measured): `x=2.5/` beside a file with a `float` column `x` stopped the job.
- **Cause:** Text gives only doubles, and columns of different types are refused.
- **Fix:** As with integers, the folder takes the files' own type, if each value prints as it is spelt and they stay distinct. `16777217` is still refused.
- **Test:** `a_folders_value_joins_floats_of_32_bits_if_it_reads_back` in `crates/tables/tests/parquet/folders.rs`.
- **Cost:** None.
