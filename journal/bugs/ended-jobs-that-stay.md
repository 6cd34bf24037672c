# Two ended jobs could not be cleared, and nothing said why

- **Found by:** an independent tester (a model).
- **How it showed:** A job of 0.3.0 had committed, and had lost a part before its manifest. Every command failed, and none said that 0.3.0 can make the part again. And a job that was moved out of a bucket that was then deleted kept its intermediates, while `clean` said that nothing was left.
- **Cause:** The error was the same for every version. Any error at the original's folder was taken, in silence, for an original that still needs them.
- **Fix:** The error names the version. A bucket that does not exist holds no original, and if the folder cannot be read, a note says what stays.
- **Test:** `crates/cli/tests/jobs/dead_ends.rs`.
- **Cost:** None.
