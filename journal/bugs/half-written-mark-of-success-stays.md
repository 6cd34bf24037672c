# A killed driver left a temporary `_SUCCESS` for good

- **Found by:** the checker, in a run of CI.
- **How it showed:** In a local result, `._SUCCESS.XXXXXX.skysort` stayed after the job was resumed, and after `clean`. It takes a kill within the moment of that write, so `local-driver-killed@csv` failed only now and then.
- **Cause:** The clean-up removed the temporary files of the parts and the manifest, and not of the one other file that lies beside them.
- **Fix:** It removes those too.
- **Test:** `clean_deletes_a_half_written_manifest_index_or_mark_of_success`, in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** One more look at a local folder.
