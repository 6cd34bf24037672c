# A job of many files could never commit, because its tally ran out of memory

**Found by** independent testers (models).

**How it showed.** Every part was stored. Then 16 tallying workers died, on every resume.

**Cause.** The tally was delegated even if it did not fit, its estimate left out the program and the keys, and a failed worker was final.

**Fix.** It is delegated only if it fits, and the driver tallies if the worker keeps failing.

**Test.** `thousands_of_files_with_long_keys_commit_on_the_smallest_workers`.

**Cost.** Reasoned: such a tally goes over the driver's link, at about 500 bytes a file.
