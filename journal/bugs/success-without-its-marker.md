# `sort` exited 0 with no `_SUCCESS`

- **Found by:** an independent tester (a model).
- **How it showed:** SIGTERM came just after the manifest was stored.
- **Cause:** The marker was stored in the clean-up, whose failure is only a note.
- **Fix:** A command whose clean-up fails tries the marker for 3 s more, and fails as resumable without it.
- **Test:** `a_sort_that_succeeds_in_spite_of_it_has_stored_its_marker`, in `crates/sim/src/laptop/relay_tests/stopping.rs`.
- **Cost:** None in a calm job.
