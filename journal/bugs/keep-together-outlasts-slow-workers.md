# `--keep-together` made a file that slow workers never finished

**Found by** an independent tester (a model).

**How it showed.** With no `--file-size`, a value with 30% of the rows, a time limit of 6 s and a fifth of the assumed link, the job stopped at 99% after 16 timeouts.
The error advised a resume, which has the same cell.

**Cause.** A file could go on for 40% of the time limit at the assumed speed, and a cell cannot be divided later.

**Fix.** It goes on for a tenth, and that job ends in 8 s (measured). If workers keep running out of time at one cell, the error names `--restart` with a smaller `--file-size` or a lower `--worker-link`.

**What remains.** Workers that are over ten times slower than planned can still fail at such a file.

**Tests.** `a_file_that_keeps_a_value_together_leaves_slow_workers_time` and `only_workers_that_run_out_of_time_call_for_another_plan`.
`it_leaves_time_to_workers_of_any_speed` is expected to fail.

**Cost.** Under a short time limit, smaller values are divided. With 15 minutes and 2 GiB, memory is the lower bound, as before (reasoned).
