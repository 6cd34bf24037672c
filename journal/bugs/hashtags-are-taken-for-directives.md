# Rows such as `#open` are taken for a log's directives

- **Found by:** an independent tester (a model).
- **How it showed:** A TSV of hashtags with no header was sorted, so that `#close` and `#open` came first. `cat --key` missed them, `verify` failed, and a conversion kept 2 of 4 rows with exit 0. A row `#fields` made the first sort drop them.
- **Cause:** Directives at the top were skipped in any file, and in a result's own parts. Any `#Fields` among the first 64 lines made a log. Nothing compared a part's rows with its manifest.
- **Fix:** A part has no title. A file is a log only if its `#Fields` line has nothing but comments and directives above it, and is no row: Zeek's is wider than a row, and W3C's has no number as a name.
- **The whole kind:** A part of text now brings its manifest's count of rows to the job. Several workers may share a part, so the one that reads its start adds the count, each subtracts what it finds, and the job fails unless the sum is 0. That needs no list of parts in the driver, and holds for any choice of files. A part is not held to it if another format, separator or quoting is asked for, or if it is reached through a link of another name. Parquet has its footer's counts under the manifest's CRC.
- **Still ambiguous:** A first row `#Fields: a,b` with no number in it is read as a log's.
- **Test:** `tests/interop/test_odd_lines.py`.
- **Cost:** `--skip-lines` that leaves out Zeek's `#fields` must leave out `#types` too. A log whose first `#Fields` line stands below a row is read as plain text. Each part of text has two more numbers in a job's record.
