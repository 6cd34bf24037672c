# `--restart` makes an earlier release's sound job seem failed

- **Found by:** an independent tester (a model).
- **How it showed:** A job of 0.9.1 had committed, and lacked only its manifest. After a refused `sort --restart`, `status` said failed, though 0.9.1 still finished it.
- **Cause:** The restart records a loss, and `status` took any loss for the job's end.
- **Fix:** Another release's job is unfinished until it has a manifest or has been cleaned up.
- **Wrong guess:** The first fix recorded no loss. But that record is what lets `clean` remove the intermediates for whoever no longer has that release.
- **Test:** `tests/interop/test_stopped_jobs.py`.
- **Cost:** None.
