# A worker of 32 MiB ran out of memory as it tallied

**Found by** the checker's `many-parts-are-tallied-under-faults`, with seed 4.

**Cause.** A range was sized by its parts alone. After faults it had about a hundred workers' records, which were read at once, each over its own connection. Their receipts for other ranges were kept too.

**Fix.** The reads of a tally or an audit take at most a third of the worker's memory, and a range the rest. Only the range's receipts are kept.

**Test.** That scenario. Its tallies peaked at 29.0 to 30.6 MiB, and at 6ed98ed2 at 24.2 to 24.4 (measured, three trials each). The kill itself did not recur in six trials of the old build.

**Cost.** A worker of 32 MiB reads six records at once, and one of 512 MiB about 200.
