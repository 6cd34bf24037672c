# On MinIO, a sort into the name of an object blamed its own files

- **Found by:** a developer (a model), beside [the same fault in INPUT](minio-marker-hides-its-folder.md).
- **How it showed:** With an object `out`, a sort into `out/` did all its work, ended with "still damaged", and advised a resume. Nothing was committed.
- **Cause:** MinIO lists nothing below the name of an object, so the parts seemed to be missing.
- **Fix:** If MinIO lists an empty OUTPUT, the sort looks for that object, and refuses before it writes anything.
- **What remains:** The old error, if the user may not read that object, or it comes during the job.
- **Test:** `test_an_output_that_an_object_hides_is_refused` in `tests/interop/test_minio.py`, seen to fail without the fix.
- **Cost:** Reasoned: one more request for each new job, on MinIO only.
- **A second case,** found by another tester (a model): In a versioned bucket the deleted object's marker hides the folder too, and a HEAD does not see it.
  With a marker `out/` as well the sort exited 0, but no part was listed (measured).
- **Its fix:** The probe that a new job stores must show in a listing of all of OUTPUT. That asks for the property itself, on any store, and not for one of its causes.
  The listing runs beside the probe's conditional writes, so it adds a request and no round trip. The HEAD stays for `--dry-run`, which may write nothing.
  `test_an_output_that_a_deleted_object_hides_is_refused` tests it.
