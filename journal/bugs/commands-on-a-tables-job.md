# `verify`, `status` and `--dry-run` did not work for a table's job

- **Found by:** an independent tester (a model).
- **How it showed:** `verify --input` of an append's job sought a record that had been deleted. `status` advised a `sort` that fails. A plan with
  nothing to do lacked `dollars` and `seconds`.
- **Cause:** The job's list of files was its batch's record. The other two did not know of tables.
- **Fix:** The list lies among the job's own records. `status` names `append` or `compact`. The plan has its figures, as zeros.
- **Also:** A sort of a table stored that list in an OUTPUT that it then refused, and `verify --input` sought it in a moved result's old folder. OUTPUT
  is now judged first, and the list is sought where the result is: `test_a_sort_of_a_table_keeps_its_list_of_files_to_its_own_result`.
- **Test:** `test_an_appends_sort_is_verified_against_its_own_files`, `test_the_status_of_a_stopped_sort_names_the_tables_command` and the next, in
  `tests/interop/test_iceberg_batches.py`.
- **Cost:** The list is stored twice.
