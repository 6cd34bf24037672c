# `--unique` dropped the rows of one folder for another's

**Found by** an independent tester (a model).

**How it showed.** Parquet under `run=1e-3/` and `run=0.001/`, or `true` and `True`, gave one row. CSV under `city=/` was dropped for the null partition.

**Cause.** Values were kept apart only when other files gave the type. And a CSV key reads `""` as a null.

**Fix.** Values that their own type would make equal are text. In CSV, `--unique` refuses to drop an empty folder value for a null, or a null for one.
The tester's script wants all three cities there, and so refuses this fix. But `""` must sort as a null in the result too, or `verify` and the next merge would find it out of order.

**Test.** `unique_drops_no_folder_for_another` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). With a folder key in CSV, `--unique` scans each row that it drops.
