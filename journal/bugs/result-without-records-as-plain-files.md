# A result that had lost its manifest and its job's record was sorted as plain files

- **Found by:** an independent tester (a model).
- **How it showed:** Two of 420 partly restored results had lost a part too, and were sorted without it.
- **Cause:** Only those two files counted as signs of a result.
- **Fix:** Parts beside any record in `_job/`, or beside a manifest's index, are refused if there is no manifest.
- **Limits:** Parts with nothing of their job beside them cannot be told from copies that someone has chosen, and are files like any others.
- **Test:** `parts_beside_any_record_of_their_job_are_no_plain_files` in `crates/cli/tests/jobs/pieces_of_results.rs`.
- **Cost:** None.
