# A stopped `append`'s work was used after its table had changed

- **Found by:** an independent tester (a model).
- **How it showed:** After a column became `decimal(12,4)`, Spark read 25 as 0.25. A column that was dropped and added again got nulls. `--unique-by`
  kept a key twice. A colleague's failed sort made `append` say that nothing was new, and a first week that could not be committed blocked all later
  ones.
- **Cause:** Any open batch of the same command came first. Any change of a known column's type counted as a widening. A batch that had failed as an
  inherited one was not tried as the command's own.
- **Fix:** A batch is inherited only if the command would give it the same columns, partitions and keys now, and under `--unique` the same files. At
  the commit only Iceberg's promotions pass, and anything else is sorted again. The command's own batch always has the last word. `skysort.json-ids`
  counts only for strings.
- **Test:** the first five in `tests/interop/test_iceberg_batches.py`.
- **Cost:** A stopped `append` sorts again if the table's columns have changed at all. A first version did so for `compact` too, which the
  checker's `compact-killed-in-its-commit` caught.
