# Tests that failed now and then

CI refused a release that had passed the same run, for two tests. Running the suites again and again, at a load of 150 to 290 on 32 cores, showed two more.
One of the four had found a bug. All counts are measured, and the load changed between them.
The second and the fourth change hid bugs, and [were undone](making-fault-tests-strict-again.md).

| test | failed | cause | change | then |
| --- | --- | --- | --- | --- |
| `ctrl_c_stops_every_driver_of_the_job_and_leaves_it_to_resume` | 6 of 24 | **A bug.** A second `sort` ends its own relay, and watches the one that leads. Ctrl-C between the two did not wait for that relay, or did not stop it at all, and still said how to resume. | The command always goes on to the leading relay. A new test freezes the laptop until its own relay has ended. | 0 of 24, and 0 of 24 for the new one, at a lower load |
| `a_job_at_its_cost_limit_is_not_joined_again` | 6 of 24 | It took its limit from `status`, which reads the workers' records. A resume reads only the sessions, so it can find less spent, join, and then stop. | The test deletes those records first. | 0 of 48 |
| `lost_outcomes::nor_is_a_table` | 1 of 60 | It demanded an empty cell under `--keep-together`, but a job's id moves the cuts. | Every job is judged, until one has had an empty cell, and five at most. The request log says whether one had. | |
| `what_a_destroyed_store_held_is_copied_so_that_another_can_go` | once, in CI | A write got 503 while the test filled its fleet, before any fault. Likely the leader's lease had run out, and then 503 is the only safe answer. | Filling asks again after a 503, as reading does. One test still fills a fleet with no second try. | |

A tester (a model) then found an earlier gap, in 9 of 68 tries: Ctrl-C stopped the job's other relays only if the laptop knew the job by then. It now does so whenever it learns of it.
A command that is interrupted before it has found the job leaves it running.

## The fleet's 503

| experiment | that 503 |
| --- | --- |
| The 41 tests of copies on one core; beside two writers of 3 GB files; on a disk in memory | none |
| 600 fleets of ten stores, 24 at a time, in memory | none, and no leader lost its place |
| 48 at a time, half of them on the disk beside those writers | 3 fills on the disk, where 5 leases ran out |

The last two also ran out of open files, which the real suite does not: it had 8,500 of 20,000. So they show that a lost lease gives that answer, and not why CI lost one.

## Not chosen

- **A resume that reads the workers' records before it joins.** With 16 scratch buckets, the listings cost about what joining and stopping do (reasoned, not built).
- **A fleet that sends a write again by itself.** The first may have taken effect, and been overwritten since.

## Wrong guesses

- That two candidates unseated each other at a fleet's start. None did in 1,200 elections.
- That Ctrl-C came before the watcher had read its first bulletin. The code had that race, and it is mended, but 33 of 36 then failed at a load of 440.

At that load, 13 other tests of jobs failed before the run was stopped, and one more ran into the limit for a hang at 290. Their workers run at the lowest priority. I did not trace them.

## At 0.11.0

| test | cause | what was done |
| --- | --- | --- |
| `more-workers-than-a-session-lists` | [A small write made a link seem fast.](bugs/a-small-write-makes-a-link-seem-fast.md) | The product is mended. |
| `result-loses-every-record-of-its-empty-cells` | A pass whose rows were lost was taken for one that had been skipped. | The job's first stage is asked (d17fd6ed has the test). |
| `test_only_the_needed_bytes_are_downloaded…` | It added up the reads of a slow worker and of its backups. On a slow link with slow workers it read 10.7 to 13.1 MB, for 6.8 (measured). | The test was wrong. It counts the largest read of each split, against the same bound. |
| four tests of thousands of tiny files, in `ranges`, `memory` and `manifest_index` | They outlasted 180 s in one CI run that shared 32 cores with other work, at a load of up to 540. Their workers have the lowest priority. Such a job takes 4 to 5 s with a processor, in either build (measured, in turn). | Nothing. They can still fail on so busy a machine. |

## At 0.12.0

| test | cause | what was done |
| --- | --- | --- |
| `more-workers-than-a-session-lists` | [Four causes](bugs/tries-that-never-left-were-billed.md), of which one was in the worker. | All four are mended. |
| the tests of thousands of tiny files | At niceness 19 their workers had a 68th of the share of any ordinary process. | They keep the usual priority, so their workers have seven times that share (reasoned from Linux's weights). Their limit is unchanged, so enough load can still pass it. One took 5.4 s in place of 8.5, at a load of 210 (measured once each). |
| four tests of tables, in which a rival acts while a proxy holds a write | A create that is silent for 0.5 s gets a second try, which passed the held one. Two were tried with a rival that takes 3 s, and both failed. | The second try waits too. |

`test_slow_copies.py` took any second try of a copy for a failure. It now counts those that follow an answer.
The test of `doctor` that [the list of issues](recorded-issues.md) has as K139 [had been mended](measuring-a-deployment.md) by b6410aac.
The 13 tests that failed at a load of 440 were not named, and are still not traced.

## After CI refused 0.12.0

The same run had passed in a fresh clone. Repeating its stages on a busy machine showed these, and each was a bug of the product (all measured).

| test | failed | cause |
| --- | --- | --- |
| `test_a_table_is_streamed[--unique]` | in CI, and 1 of 18 such sorts | [A cell under 5 MiB ended its stream.](bugs/a-small-cell-ends-a-stream.md) |
| `gzip-file-outlasts-a-worker`, under a cloud driver | 3 of 24, and most likely in CI | [Timeouts between two drivers were never judged.](bugs/timeouts-between-drivers.md) |
| `every-upload-of-a-part-hangs` | 1 of 3 quick runs, and none of 16 trials alone | [A hedge renewed an upload's patience.](bugs/hedge-renews-an-uploads-patience.md) |
| the real worker's memory | never, but it had half a MiB to spare | [Linux mapped far more code than it ran.](bugs/warm-worker-keeps-its-program.md) |

Memory was the first guess for the checker's failure, and a wrong one: in two quick runs no worker came within 4.8 MiB of its limit.
CI showed only the end of its output, which did not name the trial. So `.ci/run` now ends with a digest of each failure.

`a_worker_that_runs_out_of_memory_is_followed_by_a_larger_one` failed in a later run, and its job takes the odd course in 5 of 96 runs at c7448cdb (measured). The test was wrong.
The kill can come before the stand-in has lost the part, whose reader then climbs the same sizes. The test now holds each kind of worker to them. An independent checker (a model) agreed, and corrected my guess at the cause.

**`job-that-has-waited-is-not-passed` failed once in a run of CI, and is not mended.** It then passed 30 of 30 trials, as did c7448cdb (measured). The store failed every upload of the first job's four mergers, and after 3 s all four were replaced as slow.
A worker's wait for a failing store is excused only from its third second, which is the likely cause. Two copies and two backups followed, and once the backups were stopped, the next job rightly took their idle slots.
