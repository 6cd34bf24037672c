# A Parquet file of 101 columns failed on Lambda, and no `--memory` helped

**Found by** independent testers (models).

**How it showed.** The job failed for good with the kind `input`. The `--memory` that it named was refused by the default function, and changed
nothing on a larger one. A zstd window of 128 MiB did the same under `--prefer cost`.

**Cause.** On Lambda `--memory` is a ceiling, and the planner picks a size without knowing what a decoder needs. A worker that lacked memory
could only blame the input.

**Fix.** A worker says `Stop::Memory`, with a size that would do. The scheduler gives that kind of work a larger worker, and passes what is
added as `spare_bytes`, on which no cell's bytes depend. If there is no larger worker, the job stops with the kind `limit`, and
resumes with the size that it names. The sample now reads a zstd stream of any window.

**Test.** `a_decoder_that_needs_more_than_was_planned_gets_a_larger_worker` and
`the_memory_that_a_decoder_asks_for_resumes_its_job_or_starts_another`. One tester's script looks for `--memory N` where the
message now has the usual `--memory to N`, and so fails its control; the second test does what it did.

**Cost.** Reasoned: the first wave of workers is wasted, and the later ones are larger than the forecast says. A size is an estimate from the
file that failed, so a later file can ask for more.
