# `--format lines` committed compressed bytes as lines

**Found by** independent testers (models).

**How it showed.** Hadoop's `.deflate` and `.snappy`, Brotli and ORC files of 5,000 lines gave 11 to 55 binary "lines", with exit 0. An unsampled file whose
lines end with CR alone gave one.

**Cause.** Only formats with a sure signature were refused, and only the plan looked at line endings.

**Fix.** The plan and the workers judge a file's first 4 KiB. If they have a control byte, and a NUL or bytes that are not UTF-8, the file is refused for a
zlib or ORC header, for the extension of a compression, or for more than 16 kinds of control byte. Workers refuse a whole file that has CRs and no LF.
A result's parts are not judged, so any that was committed still opens.

**Test.** `bytes_that_are_not_text_are_not_sorted_as_lines` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). Lines of arbitrary binary bytes are refused. A very small compressed file with neither a signature nor an extension can still pass.
