# A job committed without its files of bad rows

- **Found by:** an independent tester (a model).
- **How it showed:** A file in `_rejected/` was deleted during the last pass, or filled with zeros while the job was stopped. `sort` exited 0 and said that it had set the rows aside.
- **Cause:** The files were looked at once, before their stage was stored, and only for their sizes. After that no worker would store one again.
- **Fix:** The stages name each file with its size and CRC-32. The driver checks them before the outcome and after the manifest, and has the split of a wanting one read again.
  A check downloads up to 64 MiB. Beyond that it compares the store's CRC of a file that its writer has read back, as for parts. `clean` and `cancel` do not finish a commit that lacks one.
  Once the job has ended the files may be taken away, and only `verify` objects.
- **Test:** `one_that_is_harmed_before_its_job_has_ended_is_made_again` and `so_is_a_local_one_that_keeps_its_size`, in `crates/cli/tests/jobs/bad_row_files.rs`.
- **Cost:** Reasoned: two HEADs and two GETs for each such file, and one listing for a job that may have any.
