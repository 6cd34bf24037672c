# After OUTPUT was emptied, two jobs shared one outcome

- **Found by:** an independent tester (a model).
- **How it showed:** The old job reported the empty result of the new one as its own, or its late outcome or manifest blocked the new one for good. `clean` passed over its stray parts.
- **Cause:** An outcome did not say whose it was.
- **Fix:** It names its job. A job that finds the name taken by another uses `G.JOB.outcome.json`. A driver takes back a manifest that landed after the emptying. `clean` fails beside parts that the manifest does not list, and names them.
- **Wrong guess:** At first only a driver whose last check found parts wanting took its manifest back. One that first found the next job holding its lease did not, and the test failed once on a busy machine. It is now done wherever a sort finds its records removed.
- **Test:** `a_removed_job_takes_its_manifest_back_although_it_has_lost_the_lease`, `a_late_write_of_a_removed_job_does_not_stop_the_next`, `a_removed_job_does_not_take_the_empty_result_of_the_next` and `clean_names_the_parts_of_another_job_beside_a_result` in `crates/cli/tests/jobs/other_jobs.rs`.
- **Cost:** One field. The usual name is kept, so that earlier versions still race for the same record.
