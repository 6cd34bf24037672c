# A spare attempt left a sound row among the bad ones

- **Found by:** two independent testers (models).
- **How it showed:** A worker misread a byte and took the row for a bad one. Its file landed after the commit, and `verify` failed from then on. Under doubled invocations and flipped bits, the third sort showed it (measured).
- **Cause:** Only the driver could tell that a piece of a shared file was misread. It deleted such files once, and a write can land at any later time.
- **Fix:** No such file is written. A worker that has found bad rows first reads the shared pieces of its split again, and compares their CRCs. The end of a job and `clean` also delete any file that the stages do not count, which mends results of earlier releases.
- **Not built:** Having the late worker delete its file fails if it is killed. Storing the files among the intermediates, and copying the right ones later, would take a further round of workers in every such job.
- **Test:** `no_worker_stores_a_row_that_it_has_misread` and `clean_deletes_one_that_the_manifest_does_not_count`, in `crates/cli/tests/jobs/bad_row_files.rs`. The first case showed nothing in 150 sorts (measured).
- **Cost:** Reasoned: a split in S3 that has a bad row downloads up to all its bytes twice. Whole files, and splits with no bad row, are read once.
