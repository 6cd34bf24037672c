# A file was taken under its temporary name, and again under its final one

- **Found by:** an independent tester (a model).
- **How it showed:** `append` ran while a collector wrote `1.jsonl.tmp`, and again after the rename. The rows were there twice.
- **Cause:** Only Hadoop's `._COPYING_` was known.
- **Fix:** Ten common endings are refused, unless an `--include` has that ending. `sort` still takes such a file as an INPUT of its own, since many programs name finished temporary files so.
- **Test:** `test_a_file_is_taken_only_under_its_final_name`, in `tests/interop/test_unfinished_input.py`.
- **Cost:** A feed that has such names needs an `--exclude` or an `--include`.
- **Limits:** Any other rename still doubles a file, as `test_a_taken_file_that_is_moved_is_not_taken_again` shows. A new name is also the documented way to have rows taken again, so the same act has both meanings.
