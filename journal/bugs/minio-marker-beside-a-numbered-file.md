# On MinIO, a marker `export10` beside a file `export9` hid its folder

**Found by** an independent tester (a model). It came with [an exception for empty files](minio-refuses-empty-files.md), and is in no release.

**How it showed** (measured). The rows in `export10/` were left out, with exit 0.

**Cause.** An empty object was taken for a file if one with bytes had the same word and any number.

**Fix.** The exception is gone, so the object is refused. No request shows whether it hides anything.

**Tests.** `test_a_marker_beside_a_file_with_a_shorter_number_is_refused`, on MinIO, and `a_number_of_another_width_may_be_a_folders` in `crates/core/src/input/markers.rs`.

**Cost** (reasoned). On MinIO, an empty `part-10` needs `--exclude` unless a file with bytes has a number of that width.

**What remains** (reasoned). A marker `export8` beside a file `export9` [is still taken for a file](minio-marker-hides-its-folder.md), as an empty `part-00002` beside `part-00001` must be.
