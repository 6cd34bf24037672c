# 0.6.0 answered wrongly from results of 0.7

- **Found by:** an independent tester (a model).
- **How it showed:** Its `cat` gave wrong rows for a nested key or after `--null`. Its `sort` took a filtered result for the whole.
- **Cause:** New fields changed what a key or a result is, under format 2, and readers ignore fields that they do not know.
- **Fix:** Such a result has format 5, which earlier releases refuse.
- **Test:** `crates/cli/tests/jobs/transformed_format.rs`. The refusals were seen with a build of 0.6.0.
- **Cost:** 0.7 refuses these results too. Those that it stored keep format 2, and 0.6.0 still misreads them.
