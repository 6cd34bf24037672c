# Errors about memory named values that did not work

**Found by** independent testers (models).

**How it showed.** "256 MiB of memory is too little; raise --memory to 32MiB". On a small function, "raise --memory to 64MiB" was answered by
"lower --memory to 48MiB".

**Cause.** The planner relaxed `--passes` and `--file-size` one at a time, and then looked for memory with both dropped. No advice knew the
function's size.

**Fix.** If both options are in the way, both are named. Memory is sought above the given size, with the options kept. A size above the
function's is worded as a `deploy` command.

**Test.** `passes_and_a_file_size_that_are_both_in_the_way_are_both_named` and `memory_that_the_function_lacks_is_to_be_deployed`.

**Cost.** None.
