# The page cache swayed the worker's peak memory

- **Found by:** a full CI run. Two cases of `test_the_real_worker_sorts_and_verifies_within_its_memory` had peaks of 32.003 and 32.24 MiB, against 32.
- **Cause:** The kernel's figure counts the pages of the program that it has mapped, and it maps a large piece of its cache whole. So the figure depends on how the file came into that cache.
  One program peaked at 31.8 to 32.1 MiB after `cp` or `cat`, and at 28.7 when it was read cold or written page by page. 0.9.0 had 31.4 after `cp` (all measured). The program has grown by 0.2 MB since.
- **Wrong guess:** that a fix had made the worker's data larger. The two programs that showed that had been linked differently.
- **Fix:** The test was wrong, and now runs a copy that it writes page by page. Its limits and jobs are the same. The worker is unchanged.
  An independent checker (a model) agreed. It measured 32.6 to 32.9 after `cp`, where 0.9.0 failed too, and at most 30.4 for either in the new test, which passed 20 of 20 runs.
- **Test:** that one, in `tests/interop/test_worker_memory.py`.
