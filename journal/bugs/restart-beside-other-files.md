# `--restart` accepted other files, and another manifest

- **Found by:** an independent tester (a model).
- **How it showed:** Over a restored result it ran a whole job, whose parts then stayed for good.
- **Cause:** Other files were looked for only where there was no job.
- **Fix:** A restart refuses any file that the jobs there did not make, and a resume refuses a foreign manifest. `status` checks that the manifest is that of the job.
- **Test:** `a_restart_is_refused_beside_other_files_and_a_resume_beside_a_manifest` in `crates/cli/tests/jobs/other_jobs.rs`.
- **Cost:** A listing of OUTPUT for a restart, and a HEAD for a resume.
