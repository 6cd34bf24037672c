# Where the documents disagreed

An independent reader (a model) listed the promises of 0.3.0, and found 13 places where two pages said different things.
An auditor (a model) checked each row against the pages and the code, ran 0.4.0 where a row says "measured", and corrected four rows.

| about | was | now |
| --- | --- | --- |
| Whether a manifest means success | One page said so; another let it list a lost part. | The product was mended: [nothing is deleted until the parts are checked](bugs/clean-makes-loss-final.md), and `status` tells. A part can be lost after any check, so the manifest's page no longer says "if and only if". |
| `cancel` after a commit's outcome | It deleted such a job, or finished it. | It stores the manifest and exits 1, and `clean` does so and exits 0 (measured). The table of states has that case, but calls it unfinished, and the row of `clean` still says that it refuses an unfinished job. |
| `--patience` and a full quota | The quota was waited for far longer. | [The product was mended](bugs/full-quota-outlasts-patience.md) for a `--patience` that is given: 5.3 s for `5s` (measured). Without the option a job still waits for the function's timeout and 30 minutes, and the promise was reworded to allow that. It also says that stopping takes a few seconds, which are the checker's 10 s. |
| `--max-cost` | It was "never" passed, yet frozen time passed it. | What could be mended [was](bugs/reruns-pass-max-cost.md). The rest is a known issue in the README. The promises and the option's row still state the limit with no exception. |
| What a resume redoes | Nothing, or the cells of the last 3 s, or two seeds' cells. | [The seeds were a bug.](bugs/resume-remakes-cells.md) The 3 s are those in which a dead driver's workers still store cells after the new driver has listed them. The promise covers what was stored by then. |
| Storage | Twice the input, or three times. | The page was wrong. It counts each further pass. |
| What is deleted | Only names with the job's id, or old versions of records too. | The page was wrong. It names both, and the probes. It omits that a driver [takes back its own late manifest](bugs/jobs-share-an-outcome.md), whose name has no id. |
| A cell's name, and where `_work/` lies | One name or eight; never in OUTPUT with a scratch bucket, or beside a lone one. | The pages were wrong. They mention homes. |
| Why a job fails for good | One page added a misread beside a failing home. | [The product was mended.](bugs/misread-runs.md) |
| A large gzip file | It must fit one worker's time, or gets further with each. | Both hold: each worker decodes from the start, and skips what is stored. [Kills no longer end such a job.](bugs/large-split-gives-up.md) |
| A record's bytes, and `--keep-together` | Kept, yet folders add fields; a value spans files if too large, or if it fills half of one. | The first page names the exception. [The second was a bug](bugs/keep-together-divides.md); files are cut only roughly to their size, and the checker allows for that. |
| A replicated OUTPUT | Refused with no scratch bucket, or with fewer than two. | Fewer than two. The changelog's row was corrected. |
| Engines, and records in the driver | Any engine reads a result, yet Spark cannot read nanoseconds; no record passes the driver, yet it takes a sample. | The pages were wrong, and were corrected. |
