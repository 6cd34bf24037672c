# A line above a header was left out with no note, if its worker died

**Found by** an independent tester (a model).

**How it showed.** A worker that was killed once its run was stored had dropped `77,refund` as a title. Nothing named the line.

**Cause.** The note travelled only in the worker's report.

**Fix.** A worker stores a split's notes before its run, whose label says that there are some. The driver shows them before it stores the stage that the split
belongs to, so a driver that resumes shows them if no earlier one has. Lost notes have the split read again.

Such lines are still left out, as the manual says: no rule tells `Account,123` above a header from a row of another table, and it is no row of this one.

**Test.** `a_title_is_named_though_its_worker_dies_once_its_run_is_stored` in `crates/cli/tests/jobs/text_faults.rs`.

**Cost** (reasoned). One write for each split that has a title that the plan did not name, and a few reads by the driver. A label has one more byte.
