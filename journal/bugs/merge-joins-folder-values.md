# A merge made one value of two folders, and sorted their numbers as text

**Found by** an independent tester (a model), who tried the fixes of [respelt values](folder-value-respelt.md) and of [numbers as text](numbers-sort-as-text.md).

**How it showed.** With exit 0, in weekly merges (measured):

- `v=4.1/`, `v=4.9/` and `v=4.10/` kept 200 of 300 rows under `--unique`. So did `07` and then `7`, `true` and then `Y`, and a date and then its midnight at `+05:00`.
- Beside JSON's own 3.5, `--to parquet` stored 4.1 for both `v=4.1/` and `v=4.10/`.
- `batch=1000/` came between a result's `099` and `999`.

**Cause.** Values were compared only among one job's folders. Of earlier ones, a manifest said only whether one had been a single digit. JSON's literals were not compared at all.

**Fix.** The manifest has `folder_values`: the least and the greatest value of each form, such as two digits with a leading zero (`crates/tables/src/spellings.rs`). A value that lies in the
range of another form that can spell it is refused, whether a folder or a second result has it. The strings among them count when a key is typed.
Literals must be distinct numbers, and a time with an offset does not join dates.

To allow only each type's plainest spelling would have refused `price=1.50/` after `price=1.40/`, which is clear. To keep every value would have put no bound on the manifest.
A result of 0.3.0 or earlier has no such note, and needed [a fix of its own](old-result-joins-folder-values.md).

**Tests.** `a_merge_makes_no_two_folders_one_value`, `folders_that_are_one_number_stay_strings_beside_numbers` and `a_results_folder_values_count_when_a_key_is_typed` in
`crates/cli/tests/jobs/text_merges.rs`.

**Cost** (reasoned). A few values for each folder column in the manifest and in each task. A range may refuse a value that never occurred: `4.50` after `4.1` and `4.9`.
