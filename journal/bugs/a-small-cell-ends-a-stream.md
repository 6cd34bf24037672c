# A cell under 5 MiB ended its file's stream

- **Found by:** CI, which refused a release for `test_a_table_is_streamed[--unique]`.
- **How it showed:** No label was stored. The merger yielded with nothing done, and the next merged all 14 cells again, and stored them one by one. The rows were right. That happened to 1 of 18 such sorts (measured).
- **Cause:** A send took only the cells that were ready, and S3 takes no piece under 5 MiB but the last. `--unique` left the first cell at 5.0 to 5.2 MiB, as the job's id moved its cut. So the file was streamed only if that cell was large enough, or the next was ready too. Where most rows are duplicates, hardly any file was.
- **Fix:** A send that is too small waits for more cells. It does so before it takes its turn, while it holds no more than other sends may, and for 15 s a cell or four cells' time.
- **Wrong guess:** A backup, or a copy of a slow worker.
- **Test:** `test_cells_that_are_too_small_for_a_piece_are_sent_together` in `tests/interop/test_streamed_files.py`, which fails without the fix. The first test is unchanged. Its sort was then streamed 48 times of 48 (measured).
- **Cost** (reasoned): If the next cell needs the memory that the send holds, the merger yields after that wait, and not at once.
- **Limits:** A file is still merged again if a small cell stands alone before a Parquet footer, or before another worker's cells.
