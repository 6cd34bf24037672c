# A warm worker kept every page of its program

- **Found by:** a full run of the tests.
- **How it showed:** `test_the_real_worker_sorts_and_verifies_within_its_memory` failed on a busy machine, with a peak of 32.4 MiB for 32. In 9 runs each of its case of three passes, 0.11.0 peaked at 30.2 to 32.8 MiB and failed once. Later builds reached 34.3 (measured, at loads of 40 and more).
- **Cause:** Of about 31 MiB, 25 were pages of the program, which added up over the kinds of work that a warm worker had done. That left under 1 MiB for what varies with the load. What takes up to 3 MiB more at times was not traced.
- **Fix:** A deployed worker of up to 64 MiB unmaps its code and constants before each invocation. The peak was then 29.9 to 30.7 MiB in 6 runs (measured, at a load of 10, so the figures are not alike).
- **What failed:** At first every worker with a small pool did so. The stand-in discounts a larger program by the pages that are mapped now, so it then killed its own workers for their earlier peak, and three tests failed.
- **Test:** That one, unchanged.
- **Cost:** Such an invocation maps its pages again from the kernel's cache. That was not timed.

## That left half a MiB

Under load the peaks were 31.0 to 31.5 MiB of 32, in 8 runs (measured). Only 8.8 MiB of that was data, and it hardly varied. The rest was code, of which one invocation mapped 21 MiB in its first quarter second.

- **Cause:** Linux maps 64 KiB around each page that is used, and the code that a worker runs lies scattered over 57 MB. So each further function can cost 64 KiB. The rare 3 MiB were most likely the code of retries and errors (reasoned: none came in those runs).
- **Fix:** Such a worker divides its program into mappings of 16 KiB, beyond which Linux maps no neighbours. The peaks were then 22.1 to 22.6 MiB, in 6 runs (measured).
- **What failed:** `MADV_RANDOM` does not change how much is mapped.
- **Test:** The same one now demands 3 MiB to spare, and so fails without the fix.
- **Cost:** 6 ms of processor time at such a worker's start, and 1 ms for each invocation (measured once, in Python). Lambda has no function so small.
