# `status` advises a refused command for the sort of a table

- **Found by:** an independent tester (a model).
- **How it showed:** For a stopped `sort db.t OUT --catalog URL` it gave the table's folder and no catalog. For a table in a folder, its command failed once the table had changed.
- **Cause:** The advice was made of the job's record, which has the folder and a list of files.
- **Fix:** It advises `resume`, which reads the job's own snapshot. To start afresh, it asks for the arguments that the sort had.
- **Not mended:** Once `expire` has deleted that snapshot's files, `resume` still says to run the same command again, where only `--restart` helps.
- **Test:** `tests/interop/test_stopped_jobs.py`.
- **Cost:** None.
