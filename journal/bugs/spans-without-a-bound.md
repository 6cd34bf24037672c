# Long spans passed a worker's memory, or Lambda's limit on replies

**Found by** independent testers (models).

**How it showed.** Mergers of 128 MiB died while they wrote thousands of small files. `verify` of a sound result with 4 KiB keys failed with
`ResponseSizeTooLarge`.

**Cause.** A report has two keys for each cell, and a merger holds a cut for each. Nothing limited a span by those.

**Fix.** `Budget::span_cells` limits the spans of sorts, merges, scans and `gen` to 4 MiB of report, and to a 128th of the memory.

**Test.** `thousands_of_files_with_long_keys_commit_on_the_smallest_workers` and `verify_keeps_its_replies_within_lambda_s_limit`.

**Cost.** Reasoned: more invocations where a span had hundreds of cells. `verify` of a table gives a worker at most 249 files at a time.
