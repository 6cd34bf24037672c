# A command that had done its work died of SIGSEGV

- **Found by:** an independent tester (a model).
- **How it showed:** One `append` in about 2,500 commands on a busy machine died in `pthread_detach`. With its threads delayed there, 5 of 5 sorts did (measured).
- **Cause:** Tokio's `shutdown_background` tells its threads to exit and detaches them at once. glibc 2.36 reads a thread's record after marking it detached, by when the thread may have freed it.
- **First fix, which failed:** Commands and cloud drivers joined their threads, and let go only of those that were still there after 250 ms. That kept the race for threads that are merely late: with each 400 to 800 ms late, 11 of 24 committed sorts died (measured).
- **Fix:** No thread of a runtime is detached. One more thread joins them all, however long that takes, and the command waits 250 ms for it.
- **Left:** A worker that abandons a Parquet row group detaches the threads that read ahead. A crash there costs one attempt.
- **Test:** `threads_that_end_late_are_joined_and_not_waited_for`, in `crates/engine/src/runtime.rs`.
- **Cost:** 250 ms at the exit if a thread is stuck (reasoned).
