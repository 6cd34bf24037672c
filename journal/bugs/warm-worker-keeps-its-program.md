# A warm worker kept every page of its program

- **Found by:** a full run of the tests.
- **How it showed:** `test_the_real_worker_sorts_and_verifies_within_its_memory` failed on a busy machine, with a peak of 32.4 MiB for 32. In 9 runs each of its case of three passes, 0.11.0 peaked at 30.2 to 32.8 MiB and failed once. Later builds reached 34.3 (measured, at loads of 40 and more).
- **Cause:** Of about 31 MiB, 25 were pages of the program, which added up over the kinds of work that a warm worker had done. That left under 1 MiB for what varies with the load. What takes up to 3 MiB more at times was not traced.
- **Fix:** A deployed worker of up to 64 MiB unmaps its code and constants before each invocation. The peak was then 29.9 to 30.7 MiB in 6 runs (measured, at a load of 10, so the figures are not alike).
- **What failed:** At first every worker with a small pool did so. The stand-in discounts a larger program by the pages that are mapped now, so it then killed its own workers for their earlier peak, and three tests failed.
- **Test:** That one, unchanged.
- **Cost:** Such an invocation maps its pages again from the kernel's cache. That was not timed.
