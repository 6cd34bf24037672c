# Hidden copies of a partition were sorted as rows

- **Found by:** an independent tester (a model). The [fix for `_day=2/`](partitions-lost.md) had caused it.
- **How it showed:** `dt=1/` beside `_tmp.dt=1/` and `_task_tmp.dt=1/` gave 6 rows for 2, with exit 0 and no notice (measured). `_old_dt=1/` did the same.
- **Cause:** Any folder with `=` counted as a partition.
- **Fix:** What `is_bookkeeping` names stays hidden. Any other `_name=value/` beside a partition of another name could be either, and is refused.
- **Test:** `a_hidden_copy_of_a_partition_is_not_sorted` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost** (reasoned): One lookup for each partition in each listed path. Such folders need `--exclude`, or to be named as INPUTs.
