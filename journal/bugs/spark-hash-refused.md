# Spark's TSV with a `#` was refused

- **Found by:** an independent tester (a model), who tried to break [a fix](two-quotes-between-tabs.md). It was never released.
- **How it showed** (measured): `"#rust"<TAB>love #rust<TAB>""` needed `--quote standard`. 0.5.0 sorted it rightly. The bytes were written by hand from Spark's source. Spark was not run.
- **Cause:** The fix held that a writer quotes every `#` or none. Spark quotes only one that starts a line, where it would be a comment.
- **Fix:** Quotes around a first field that starts with `#` are a doubt only if a line of the sample starts with a bare `#`.
- **Test:** `spark_quotes_a_hash_only_at_the_start_of_a_line` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A database's file with the same bytes is read as Spark's, as in 0.5.0.
