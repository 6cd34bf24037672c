# Logs and reports were written into the input

- **Found by:** an independent tester (a model).
- **How it showed:** With `--log`, local workers appended to the input file that `SKYSORT_LOG` named. `report --out` and `status --log` made
  new files under the job's INPUT, after which the resume failed.
- **Cause:** The variable was not checked when the flag overrode it, though workers inherit it. Of a recorded job only the existing files
  were protected.
- **Fix:** The variable is always checked. The INPUTs and patterns of the job's last session are protected too.
- **Wrong guesses and what is left:** A file that is the input of some other job, which the command does not name, can still be written when
  the user names it. Nothing leads from a file to the jobs that read it, so that has no fix. It breaks no promise, which covers the
  command's own job, and the other job fails by name.
- **Test:** `no_option_writes_to_a_file_of_a_job_or_of_its_input` in `crates/cli/tests/jobs/side_files.rs`.
- **Cost:** None.
