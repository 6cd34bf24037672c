# On MinIO, ordinary empty files were taken for markers

**Found by** an independent tester (a model).

**How it showed.** An empty `part-10` beside `part-9` was refused, as were `xab` beside `xaa`, names with a UUID, `app.log.1`, and `DONE` under `--include '*.csv'`.

**Cause.** Only a name can tell an empty file from a marker that hides its folder, and names were compared digit by digit.

**Fix.** A word and a number is a file if one with bytes in the same folder has that word and any number.

**What remains.** The others are still refused, with a way on, since a folder may have such a name and a missed marker loses rows. `*.csv` also matches
`DONE/a.csv`. An object is already spared if no pattern can match below it.

**Tests.** `a_number_of_another_width_is_a_file_only_after_its_neighbours_word`. `an_empty_piece_of_a_split_file_is_no_marker` is expected to fail.

**Cost.** The marker of a folder `run10` beside a file `run9` is missed, as that of `run8` was (reasoned).
