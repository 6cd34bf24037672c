# A job took 8 passes, where the limits said 6

**Found by** an independent tester (a model).

**How it showed.** 300 MB of 2 MB rows, after short ones, on workers of 64 MiB. The result was right.

**Cause.** The page was wrong. Its table said "passes: 6", which is the most that `--passes` takes and that a plan has.

- At the same commit, ddc4e97, `MAX_PASSES` was "the most passes that a plan may have". `stage.rs`, [stage records](../stage-records.md) and
  [rows in the shuffle](../rows-in-the-shuffle.md) all said that more runs or larger rows add a pass. No code held a running job to six.
- No bound can hold. A merge keeps a row of each source in memory, so memory and the longest row bound its fan-in *f*, and *n* runs take 1 + ⌈log<sub>*f*</sub> *n*⌉ passes.
  Here *f* was 2, and the passes had 58, 29, 15, 8, 4, 2 and 1 merges (measured on 0.5.0). A fan-in of 3 would fit this input into six passes, but not one of three times its size (reasoned).
- The long rows are seen only in the first pass, so the planner cannot refuse them. What remains is to stop a job that would finish, against promise 6.

**Fix.** The limits say what the six means. The program is unchanged, and the tester's script still reports the 8 passes.

**Test.** None.

**Cost.** None.

**Checked** by an [auditor](../checking-the-changed-tests.md#changes-since-050) (a model). Agreed that no bound can hold and that the job should go on. But the page did list 6 as a limit, so this is a weaker statement and no fix.
The job takes 8 passes under `--passes 2` too, and both results verify (measured). No test pins a job of over six passes.
