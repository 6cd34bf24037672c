# A shell's `t/*/*` took staged files

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): `t/_temporary/0` or `t/_tmp.dt=1/a.csv`, beside `t/dt=1/a.csv`, doubled a row with exit 0.
- **Cause:** Only the last name of an INPUT was [compared with those that writers use](shell-star-names-records.md).
- **Fix:** A file is refused if such a folder holds it and not all the input, or if it is in a Hadoop attempt's `_temporary/N/`. Parts of results are exempt.
- **Test:** `a_deeper_star_of_a_shell_takes_no_staged_files` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost** (reasoned): One look at each path. To sort what a failed job has left, move it first.
