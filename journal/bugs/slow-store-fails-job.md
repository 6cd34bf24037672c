# A slow store failed a job on compressed files for good

**Found by** an independent tester (a model), with refusals and cut downloads that lasted for three of the function's time limits.

**How it showed.** The job failed with "cannot be divided, and takes a worker longer than its time limit", and its intermediates were deleted. The input was sound.

**Cause.** A worker that ran out of time inside one file blamed the file, whatever had held it up, and the third such report ended the job.

**Fix.** A worker that the store has held up for a quarter of its time reports an outage. Otherwise the third report still stops the job, but leaves it
resumable, since a slow link looks the same.

**Test.** `a_file_that_outlasts_its_workers_leaves_the_job_resumable`.

**Cost.** A job on a file that really is too large keeps its intermediates until it is cancelled or restarted.
