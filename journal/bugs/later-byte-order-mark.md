# The byte order mark of a joined file became part of a key

**Found by** an independent tester (a model).

**How it showed.** After `cat a.gz b.gz`, the second file's first row sorted last, and `--unique` kept it beside its twin.

**Cause.** Only a mark at the start of a file was dropped.

**Fix.** A record that starts with a mark is refused if the mark would be in a key or a Parquet value. To drop it at each gzip member would have missed
plain files that were joined. The rows of a result are not refused, so those of earlier releases still merge.

**Test.** `a_byte_order_mark_of_a_joined_file_does_not_join_a_key` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). One comparison for each row. Input whose lines do start with U+FEFF cannot be sorted by them.
