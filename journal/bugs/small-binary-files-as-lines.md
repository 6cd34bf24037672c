# A tiny Arrow file, and gzip after text, were sorted as lines

- **Found by:** an independent tester (a model), who tried the [first fix](binary-files-as-lines.md).
- **How it showed** (measured): `cat a.log a.log.2.gz` gave 5,063 lines for 10,000, and an Arrow file of 3 rows gave 5 binary lines, with exit 0.
- **Cause:** Only a file's first 4 KiB were judged, and by how many kinds of control byte they have. A small file has few.
- **Fix:** The signatures of Arrow, Feather, SQLite, NumPy, pickle and SequenceFile are known. Wherever a new file is not UTF-8, it is searched for those of gzip, zstd, xz, bzip2 and
  LZ4: anywhere in lines, and at the start of a line in several columns, whose fields may hold such bytes. A result's parts are not judged.
- **Tests:** `a_tiny_binary_file_is_not_sorted_as_lines` and `compressed_bytes_after_text_are_not_sorted_as_lines` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): CSV and lines are checked for UTF-8, as JSON is. Text in other encodings is searched five times more. Other binary bytes within text are still carried as they are, since logs have such.
