# A misread outcome let `clean`, `cancel` and the driver delete a result

- **Found by:** an independent tester (a model), who tried to break [the read-back of a commit](damaged-outcome-of-a-commit.md).
- **How it showed:** Over a link that garbled every download, `clean` or `cancel` deleted the parts of a result that had been committed long ago, with exit 0.
  Misreads of the outcome alone did the same between a commit and its manifest, and made a driver delete its own commit's parts. That last case came with the read-back.
- **Cause:** Forty readings that all differed passed for damage in the store, and a damaged outcome for a failure. The last guard then searched one unchecked reading
  of the manifest for the job's id, and took a miss for another job's manifest.
- **Fix:** An outcome or a manifest counts as damaged only if its readings agree; otherwise the command stops, and can be run again. Parts are deleted only if
  the outcome that condemns them can be read, and no manifest is there that names them or cannot be read.
- **Wrong guess:** That to tell misreads from damage would do. A path that garbles alike every time cannot be told from damage, so the deletion needed its own rule.
- **What was left:** `--restart` [still deleted such a job's parts](restart-deletes-a-commit.md).
- **Tests:** `crates/cli/tests/jobs/misread_records.rs`. Its three other tests were seen to fail without the fix, and the tester's three scripts pass.
- **Cost:** Reasoned: one more read when a job has failed its proof. The parts of a job whose outcome is damaged stay, as `clean` says.
