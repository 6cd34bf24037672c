# Keeping the list of taken files from other engines' cleaners

Only a table property named the list in `TABLE/_skysort/`. Spark's removal of orphans passes over names with an underscore, and I took that for the custom.
Trino's `RemoveOrphanFiles.java` lists the whole location, and spares only what the metadata names, and `version-hint.text`. Glue's optimizer does so daily, by its guide.
A weekly job's list is always old enough. After such a removal, `append` and `compact` both stopped, and the list could not be made again.

## What a cleaner keeps

| source | keeps |
| --- | --- |
| Trino, `RemoveOrphanFiles.java` | each snapshot's manifest list, manifests and live entries' paths; the metadata log; statistics files. It opens no data file. |
| Spark, `BaseSparkAction.contentFileDS` | the paths in the manifests of all snapshots |
| Iceberg, `RemoveSnapshots.java` | the snapshot of each ref that is younger than its own `max-ref-age-ms`, or else the table's. With more than one ref it deletes only what no kept snapshot reaches. |
| Iceberg, `TableMetadata.Builder` | no statistics file of a snapshot that it removes |
| pyiceberg (run) | the snapshots of tags and branches |

`tests/spark` has Spark 3.5 expire snapshots and then remove the orphans of `_skysort/` itself, during a year of appends. Trino was not run; a test does what its source says.
Trino and Spark expire snapshots through Iceberg's own code (recalled for Trino). Athena's `VACUUM` and Glue's retention are closed, and Glue's pages on retention say nothing of tags. Neither was run.
If one of them drops the tag, the next `append` sets it again. If the list has gone by then, `append` stops and asks for `--mark-taken`. It never takes a lost list for an empty one.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| a copy outside the table's location | No engine sees it. But a table may be a whole bucket, and rights are often given for the table's prefix alone, so tables that grow today would stop. |
| the list in a property | A year of the main job is 520,000 files: megabytes in every version of the metadata, for every reader. Iceberg's Hive catalog puts a parameter's limit at 32,672 characters. |
| a statistics file of the append's snapshot, with a tag on that | A snapshot has only one, so each week would upload all volumes, and another engine's `ANALYZE` replaces it. The tag would also keep deleted rows from being erased. |
| statistics files under ids that are no snapshot's | 15 lines, and Java's expiry would keep them. The specification ties each to a snapshot. Recorded answers of Glue's REST catalog have no `statistics` field, but a `statistics-files`. |
| volumes in the headers of empty manifests | Valid in every detail. But workers would parse Avro, the payload must be text, and each old table's volumes would be rewritten. |
| **a tagged snapshot whose manifest lists the list and its volumes** | Every cleaner must keep it, or it would break tags. The stored files stay as they are. Glue's recorded answers show that it takes tags. |

The entries claim Parquet and no rows. That is the one untruth: an engine that opens them, when asked for that very snapshot, fails. pyiceberg and DuckDB read the table as before.

## Details that matter

- The tag's snapshot has the sequence number and the millisecond just before the append's. A reader that takes the highest of either for the current one is then right.
- Its parent is the table's current snapshot. A catalog checks the sequence number only of a snapshot that has a parent.
- The commit removes the tag's earlier snapshot, so a table has one such snapshot and not one a week. Old lists become plain orphans.
- The tag has the greatest age, since a table's `history.expire.max-ref-age-ms` would otherwise expire it.
- The migration is the next `append`. If that finds nothing new, it commits the tag with an empty snapshot.
- The tag shows in `refs` and `snapshots`. A test that took the first row of `refs` for the main branch broke, and so can a user's query.

It costs a commit two more writes and their read-backs, side by side with its others.

## A second loss from the same guess

A laptop can sleep between a sort and its commit, while a cleaner removes the sorted files. The commit noticed that by the age of the batch's record, in `_skysort/`, and took a missing record for a young one.
A cleaner that spares no folder removes both. The table then listed files that were gone, and their input counted as taken, with exit 0. A missing record now has the files looked for, and the batch is sorted again.

## `compact` without the list

`compact` wrote the list for two things. Its batch's id, by which it knows its own commit, is now in its snapshot's summary. If that snapshot has expired, the batch counts as lost, and its files are spared because a snapshot lists them.
The orders that files could not claim are now in a property. Those of old lists are not carried over, so such a partition is compacted once more.

This also mattered for the next rule: a list that `compact` had begun hid that a table had never been appended to.

## A table with rows and no list

Its rows may be from the very files that `append` is given, and nothing can tell. So the first `append` stops. `--all-new` does nothing once the table has a list, so that the command can be run again after a crash.
It also does nothing for a list that is lost: left in a script, it would double the table. Only `--mark-taken` replaces a lost list, and that needs files that were chosen.
