# CSV lines of `,,"` held a job far beyond its patience, and no file was named

- **Found by:** an independent auditor (a model).
- **How it showed:** With 32 MB, links of 2 MiB/s, a timeout of 10 s and a patience of 30 s, the job ended after 226 s with "16 workers failed at the same
  piece of work" (measured).
- **Cause:** Such text is well formed both inside quotes and outside, so [each boundary is sought](../text-boundaries.md) to the file's end. A worker that ran out
  of time in that search reported a plain stop, which gets 16 tries. And its thread read on after the invocation had ended, which took the link from the next.
- **Fix:** A worker that stops ends those reads. A search that has asked for more than 4 MiB counts as work on a file that cannot be divided, as a gzip file does. The job ends after as few tries,
  names the file, and says to split it into smaller ones. The search itself is no faster, so such a file is still limited to what a worker can read twice.
  The same job now ends after 37 s (measured). That is three of the function's time limits, whatever the patience.
- **Test:** `undivided::a_file_whose_splits_cannot_be_found_in_time_is_named`. `such_a_file_stops_its_job_within_the_patience` is expected to fail.
- **Cost** (reasoned): None for other text, whose searches end within about 2 MiB.
- **Wrong guesses:** Counting every search would have blamed a sound file for a store that stalls. The first try at the fix left the threads reading, so later
  searches never got far, and the job took as long as before (measured).

## Why the patience does not end it

All of this is reasoned; neither way was built. A worker that reads such a file is healthy until its time is up, and one that needs longer than the patience must be waited for,
or no large gzip file could be sorted. So no fix ends the job before one time limit.

- **Stopping at the first time limit, once the patience is over,** stops sound jobs. A worker that is five times slower than the others runs out of time just as one with too large a file does.
  With 1% of such workers and 2,000 files that each take over a fifth of the limit, nearly every job would stop. With two tries 18% would, and with three 0.2% do.
- **Starting the other two tries when the patience ends** would end the job one time limit later. But it pays three times for every sound file that takes longer than the patience.
