# Rewrites changed a row's age

- **Found by:** independent testers (models), in five ways, and by an earlier check of the promises.
- **How it showed:** Equal keys changed places, and `compact --unique-by` then kept a later row. It took any one of these:
  - an `append` during a compaction's second batch;
  - a `delete` after a change of partitions, or under another sort order;
  - 21 deletes from one file;
  - two compactions at once, after which a run overlapped itself and `verify` failed.
- **Cause:** Age was worked out from sequence numbers and folders' names. A rewrite gave its files the table's latest number, a name ran out of room, and `delete` sorted a file by the table's present order. A compaction hid the files above some number, which could be part of a run.
- **Fix:** [The manifest stores each rewritten file's age](../storing-a-rows-age.md), and `delete` keeps the order of a file's rows. A run has one age, so it is hidden whole or not at all.
- **Test:** `tests/interop/test_iceberg_ages.py`, and the model in `table_model.py`.
- **Cost:** On that page. `delete --by` no longer does anything.
- **Wrong guess:** That a new run could simply stand where its oldest file stood. Rows of a former partition can be of an age in between, so those must be sorted with it.
