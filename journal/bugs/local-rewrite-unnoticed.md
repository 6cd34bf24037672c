# A local file that was rewritten in mid-sort committed as a mix

- **Found by:** an independent tester (a model).
- **How it showed:** A writer with a memory map, or one within the same second on a file system with coarse times, gave a result with records of both
  versions.
- **Cause:** A local file's ETag holds its change time. Neither a write to a page that is already dirty nor one within the same tick moves that.
- **Fix:** Before any worker reads, files that changed in the last ten minutes are flushed, which makes the next write through a map fault and move
  the time. The survey also waits for the end of the tick. A second read alone would not do: each piece can agree with itself, and be of another
  version than its neighbour.
- **Limits:** A tmpfs has no disk to flush to, so there the survey reads each file and the job pins its CRC-32. Only Linux was tried.
- **Test:** `a_write_through_a_memory_map_changes_a_pinned_file` and `so_it_does_on_a_tmpfs` in `crates/engine/src/worker/list/settle.rs`. The case of
  the tick needs a mounted file system, and only the tester's script shows it.
- **Cost:** A sort of files that were just written waits until they are on disk, and up to 2 s more where times are whole seconds. A large file on a
  tmpfs is read three times (reasoned).
