# A 413, or a time of misreads, failed a job for good

- **Found by:** a developer (a model), from the code. Both were then shown on the real program.
- **How it showed:** One answer 413 from a proxy, to a task of 1 kB, failed the job and deleted its progress. So did a path that flipped a bit in each read of an earlier result's file for a few seconds: the file was called damaged.
- **Cause:** Any 413 was taken for Lambda's limit. And 40 readings that all differed were taken for damage in the store, although they show the opposite.
- **Fix:** A 413 for a task that Lambda would take is an outage, which the patience covers. One for a larger task stops the job, which `--local` can resume. Readings blame the file only if five of them agree, and are otherwise an outage too.
- **Test:** `a_task_that_is_refused_as_too_large_does_not_end_its_job` in `crates/engine/src/invoker/lambda.rs`, and `input_that_is_misread_for_a_while_does_not_end_a_job` in `crates/cli/tests/jobs/dead_ends.rs`. Both were seen to fail without the fix.
- **Cost:** None.
