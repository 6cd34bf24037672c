# A worker that the commit had ended stopped the repair of a part

- **Found by:** an independent tester (a model). 0.8.0 has it too.
- **How it showed:** A dead laptop's invocation ran after another `sort` had committed, and a part was lost as the manifest was written. That `sort` exited 1 with "the job has ended", of kind `cancelled`, and left the part missing. The next one mended it.
- **Cause:** The repair adopted the late worker, whose record said that it had found an outcome. That was taken to end the run, though the outcome was the commit that the run served.
- **Fix:** After the commit, such a record only gives its cells back. A worker of the run itself still ends it by its reply, as when OUTPUT has been emptied.
- **Test:** `a_worker_that_the_commit_has_ended_does_not_end_a_repair` in `crates/core/src/scheduler/tests/resuming.rs`.
- **Cost:** None.
