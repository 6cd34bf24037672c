# A table was accepted with 50 to 58 MiB, and then failed as bad input

**Found by** an independent tester (a model).

**How it showed.** Any CSV file failed for good with "a file that a worker writes does not fit in its memory".

**Cause.** The worker raised a run to the size of the largest row, which the budget did not know.

**Fix.** That floor is in `Budget::run_bytes`, so the planner refuses such a worker.

**Test.** `a_table_is_sorted_with_any_memory_that_the_planner_accepts`.

**Cost.** A table of under 5 MiB that such a worker could sort is now refused too, with the size to use.
