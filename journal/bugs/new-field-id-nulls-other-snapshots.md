# A changed column altered what branches, tags, rollbacks and imported files read

- **Found by:** independent testers (models).
- **How it showed,** with exit 0:
  - After `compact --type ms=double`, `ms` was null in every other branch, after a rollback, and in tags whose files have no field ids.
  - After `append` had added `code`, no engine could read imported files that had an unmapped `code` of another type.
- **Cause:** a type that Iceberg cannot promote needs a new field id, and only the main branch is rewritten. Engines read the head of any branch by the present schema. And one name mapping serves all snapshots.
- **Fix:**
  - Another branch, or a staged snapshot, stops the change before any work, and again before each offer.
  - The rewrite's snapshot has no parent, as that of Spark's `REPLACE TABLE` has none. So engines refuse to roll back across it, and the older snapshots can still be queried by their own schema.
  - A name gets a field id in the mapping only if no file without ids has it, in any snapshot (`name_mapping/imported.rs`).
- **Tests:** `tests/interop/test_iceberg_column_changes.py`.
- **Tests that changed:** the checker required each snapshot to be the child of the one before. It now requires no parent of one that has a new field id, and still compares its rows with those of the one before.
- **Cost:** no rollback to before `compact --type`. In a table that has a name mapping, a new column or type takes one read of the footer of each file that other engines have listed.
- **Rejected:** keeping the field id, since readers would take a long's bounds for a double's; and expiring the older snapshots, which ends queries of them unasked.
- **No fix in Iceberg's format 2:** `set_current_snapshot` to a snapshot from before the change, or a new branch from one, has nulls in the column. A REST catalog cannot require that no branch has been created while a commit is on its way.
