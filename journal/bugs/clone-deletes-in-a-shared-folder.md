# The expiry of a clone deleted in the folders that it shared with its original

- **Found by:** an independent tester (a model). 0.11.0 has it too.
- **How it showed:** a table's metadata was copied to a new location, with its `write.data.path`. After `compact` and `expire` of the clone, the original had lost its files. Under `write.metadata.path` it lost its manifests. A clone's `append` also deleted a sort that had been open when it was copied, and that the original had committed since.
- **Cause:** a folder that a property names was taken for the table's own. A clone has the same properties, UUID and ids.
- **Fix:** outside its location, a table deletes no sort that names another home. In a folder that it has also written to from another location, it deletes only the sorts that name its own. Four things show such a folder: a copied note of it, a sort there that the table has committed and that names another home, a logged version with another location, and a snapshot in another location's `metadata/` that lists a file there. A further tester showed the need for the last, with 101 commits that pushed the original out of the log. `expire` notes what it finds, since the log is short. What it leaves counts in `outside_files`.
- **Not chosen:** to delete only sorts that name the home, in any such folder. No table could then erase another engine's files, those of 0.11.0, or manifests there.
- **Tests:** `tests/interop/test_iceberg_clones.py`.
- **Cost** (counted): with such a folder, `expire` reads one record for each sort there, and one past version. A clone also reads its original's snapshots once more. A table that has been moved, and has kept the property, counts as a clone.
- **What is left:** a clone with none of the four signs cannot be told from an original. That takes no past version and no snapshot in the original's `metadata/`, no copied notes, and files only of other engines or of 0.11.0. A clone also deletes its original's files that lie inside its own location, which is an expected failure. The original's `expire` still deletes what only its clone lists, as any engine's does.
