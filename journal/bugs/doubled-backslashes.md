# Backslashes that Spark had doubled stayed doubled

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `"c:\\d"` became `c:\\d` in Parquet, where Spark meant `c:\d`. As a key it was ordered with both.
- **Cause:** Only `\"` breaks the standard quoting, and so showed Spark's. Nothing watched a file without one.
- **Fix:** Between quotes Spark doubles every backslash, and never a quote. So a sample or a row with a single backslash or a doubled quote there is not Spark's. Otherwise
  (`Guesses::no_escapes`) a quoted key or Parquet value with backslashes fails the job, and asks for `--quote`. A CSV result that was sorted by other keys has its bytes, and may be converted with `--quote backslash`.
- **Tests:** those on Spark and backslashes in `crates/cli/tests/jobs/text_signs.rs`. Spark was not run: how it writes is reasoned.
- **Cost** (reasoned): Each row of such CSV is searched for a backslash. Another writer's file needs `--quote standard` if all its quoted backslashes come in pairs.
