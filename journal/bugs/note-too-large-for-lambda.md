# Parquet with notes of over 4.5 MB failed on Lambda after its first pass

- **Found by:** an independent tester (a model), as what [the first fix](large-note-overflows-a-task.md) left.
- **How it showed:** A file with a note of 10 MB ended its job with "a task is larger than the 6 MB that Lambda takes" (measured).
- **Cause:** Every task of the last pass, of the commit and of `verify` carried the result's profile.
- **Fix:** A profile of over 1 MiB is replaced by its CRC-32. A worker that needs it takes it from the record of the last stage, or else from the manifest, and
  checks it. Both held it already, so nothing new is stored.
- **Test:** `a_note_of_any_size_can_be_sorted_on_lambda` in `crates/cli/tests/jobs/memory.rs`, which was expected to fail. It now also verifies the result, merges it, and
  compares the note.
- **Cost** (reasoned): A listing and a read for each such worker, which the plan's price leaves out. The laptop no longer uploads the profile with each task.
