# The longer reach of `--keep-together` stopped sound jobs

- **Found by:** an independent tester (a model).
- **How it showed:** Both came with [the fix for keys that fit](key-that-fits-is-divided.md). With 90% of the rows in one value, a file of plain Parquet outgrew its worker. And one row of 1 MB that the sample had missed made a job fail for good at its commit.
- **Cause:** The reach took all spare memory, and counted only each row's text, which Parquet can exceed. Where long rows left less memory than planned, the stage cut the reach short, and the commit then rightly objected.
- **Fix:** The reach has two bounds. The one that is only a help is as it was, in whole rows and within half the room, or one usual file. The one that was asked for is never cut short: a worker that lacks the memory is replaced by a larger one, or the job stops and can be resumed.
- **Test:** `a_huge_value_does_not_outgrow_its_worker` and the one after it, in `crates/cli/tests/jobs/together.rs`.
- **Cost:** None.
