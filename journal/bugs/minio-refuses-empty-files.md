# On MinIO, ordinary empty files are taken for markers (not fixed)

**Found by** an independent tester (a model).

**How it shows.** An empty `part-10` beside `part-9` is refused, as are `xab` beside `xaa`, names with a UUID, `app.log.1`, and `DONE` under `--include '*.csv'`. The error names `--exclude`.

**Cause.** Only a name can tell an empty file from a marker that hides its folder, and names are compared digit by digit.

**Tried and undone.** To take a word and a number for a file if one with bytes in the same folder has that word and any number. That [lost a folder's rows](minio-marker-beside-a-numbered-file.md).
A folder may have any of these names, and `*.csv` also matches `DONE/a.csv`. An object is already spared if no pattern can match below it.

**Tests.** `an_empty_part_with_a_longer_number_is_no_marker` and `an_empty_piece_of_a_split_file_is_no_marker` in `crates/core/src/input/markers.rs` are expected to fail.
