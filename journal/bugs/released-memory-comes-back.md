# The kernel filled released memory again, and a warm worker was killed

- **Found by:** an independent tester (a model), whose script for [an earlier bug](hung-upload-keeps-memory.md) went on failing.
- **How it showed:** Where a fifth of the uploads hung, a warm worker of 40 MiB was killed for memory in 6 of 9 runs, of up to 20 sorts each (measured).
  In `/proc/PID/smaps`, pools of invocations that had long ended each held just 4 MiB.
- **Cause:** A hung connection keeps a few small pages of its pool, and with them the pool's mapping. The rest was released, but stayed marked for huge pages.
  So Linux's `khugepaged`, in its own time, made a whole page of 2 MiB around each held piece.
- **Fix:** Memory is marked for small pages before it is released.
- **Evidence** (measured, once each): With that collapse forced every 0.3 s, 0.5.0 lost a worker within 15 sorts, and peaked at 35.4 MiB if no upload hung.
  With the fix and hung uploads, the peak was 34.8 MiB. The tester's script passed 9 of 9 runs, of 126 sorts in all. That alone shows little, since `khugepaged`
  comes by seldom on a crowded machine: there 0.5.0 peaked at 39.3 MiB in 85 sorts, and the fix at 35.9 MiB in 125.
- **Wrong guesses:** Whole bodies in abandoned connections, and the allocator. The heap stayed under 3 MiB.
- **Test:** `a_piece_that_is_held_gets_no_huge_page_once_its_neighbours_are_released` in `crates/engine/src/worker/memory.rs`, which fails without the fix (measured), and
  `test_hung_uploads_cost_no_warm_worker_its_memory` in `tests/interop/test_worker_memory.py`.
- **Cost** (reasoned): One more system call for each stretch that is released.
