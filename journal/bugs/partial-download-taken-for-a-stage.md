# Another tool's partial download was taken for a stage

- **Found by:** an independent tester (a model).
- **How it showed:** With `_job/…stage-….json.a1B2c3D4` beside a stage's record, `sort` called the job damaged (measured).
- **Cause:** Every name with the stages' prefix was read as one.
- **Fix:** Only a name of the exact form is.
- **Test:** `a_partial_download_beside_a_stage_is_not_taken_for_one` in `crates/cli/tests/jobs/standing.rs`. The case failed on the build before the fix.
- **Cost:** None.
