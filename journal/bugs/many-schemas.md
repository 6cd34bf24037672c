# Parquet files with many schemas stalled the driver, or could never be sorted on Lambda

Found by an independent tester (a model). With 1,500 files that each had some of 60 columns, the driver was silent for minutes
between the passes, and lost its lease. With 60 pandas files of 301 columns, the tasks of the last pass were over Lambda's 6 MB.

The profile of the input listed every distinct schema whole, with its notes, and went into each task. The driver added one file at a
time, and each time parsed and united all the schemas so far, on its own thread.

Now each schema is added once to a running union, on another thread. The profile holds the result's schema, each version of a column
once, and each schema as a compressed list of numbers. The last pass plans the widening of each version once, and not of each schema.
A profile over 4 MiB is refused, with the advice to sort in two steps. A manifest that lists whole schemas still opens.

Tests: `thousands_of_schemas_add_up_to_a_small_profile`, which uses the new entry point and so could not run before, and
`a_profile_that_lists_its_schemas_still_converts_rows`. The tester's two cases failed before and pass now: the 3,000 files take 2 s
(measured, in a development build), where they had not ended in 75 s.

Cost: where files differ, the manifest's `profile` has a new form, which `verify` of 0.3.0 cannot read. The job's stage records still
hold each distinct schema whole, so the driver's memory and uploads grow with their number (reasoned).
