# With no `--file-size`, `--keep-together` divided small values

**Found by** an independent tester (a model).

**How it showed.** With no options, each of seven values of 12 MB spanned files, on workers of 2 GiB, with exit 0 and no note.

**Cause.** A file could go on for one planned file's size. With no `--file-size` the planner makes files small to keep its workers busy, 2.7 MB in that job.

**Fix.** With no `--file-size`, a file goes on for as much as its worker has the memory for, and can merge within the longest span. The plan stores the second bound.

**Tests.** `a_value_that_a_worker_can_hold_stays_whole` and `a_size_that_was_asked_for_still_divides_it`.

**Cost.** One worker writes a large value alone, and each worker that starts within one reads on to its end or to that bound (reasoned). The plan has a new
optional field, `reach_bytes`.
