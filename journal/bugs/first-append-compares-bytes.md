# A first `append --where` compared times by their bytes

- **Found by:** an independent tester (a model), as a lead. A developer (a model) showed the loss.
- **How it showed:** Folders of times with and without offsets are stored as strings. Under `dt <= '2026-09-09 12:00:00'`, `dt=2026-09-09T10:00Z/` was left out, though `sort` and 0.8.0 keep it.
  If the condition had an `OR` on another column, its file was taken without its rows. `NULL/` beside `1/`, `NA/` and an empty value stopped being a null in the same way.
- **Cause:** Once some folders are ruled out, the job is told the type that all of them call for. It took that for a `--type dt=text`, which also means bytes.
- **Fix:** That type only says how the column is stored. The job is also told that `NULL` is a null.
- **Also:** The same command then looked for more, now by the table's strings, and took folders that it had just ruled out. So did 0.8.0. Leaving them would only put that off until the next run,
  so such a first week is refused, and asks for `--type`.
- **Wrong guess:** That versions such as `4.1` and `4.10` suffer too. Of 240 pairs of a `sort` and an `append`, only times and that null differed. And that the condition could simply go without the type:
  `10/`, left alone of `x/`, `9/` and `10/`, became a number.
- **Test:** `test_a_first_week_compares_folders_as_a_sort_does` and the one after it, in `tests/interop/test_iceberg_folders.py`.
- **Cost:** None.
