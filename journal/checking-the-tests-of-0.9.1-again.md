# Checking the tests that 0.9.1 changed, again

An independent checker (a model) read every change to a test from 61a50b35 to b5e6ab40. [The first check](checking-the-tests-of-0.9.1.md) has two earlier ones.
It built nothing. It ran release builds of 43b21800 and f51550c9, and the developers' test programs, on four cores of a busy machine. What came after f51550c9 it only read.
One new test could fail by chance, and three changes were looser than they had to be. Those were mended. Three limits are still looser than in 0.9.0, and are marked below.

| test | change | verdict |
| --- | --- | --- |
| the bill's truth | [It was mended in five places.](what-the-bills-judge-got-wrong.md) | It hides no error that was seen: every bill of 27 trials in eight scenarios is within 5% of the old truth too (measured). Most changes raise only the most that a bill may say. |
| the same, for drivers with nothing to do | They were left out. | **Weakened** for `--max-cost` and for the cost of a second sort, by 2 to 3% (measured). Restored by 37b058a8. Later bills do lack them, which the docs now say. |
| `resume-keeps-the-cost-limit` | Every command had 210 s, where it had 150. | Narrowed to the first `resume` of an odd seed. **Looser** there, by a known issue's minute. |
| the excuses | Two got caps, one was narrowed from 90 to 92%, and one is gone. They no longer hide other findings. | Stricter. `live-bill-of-many-workers` and `every-reply-is-lost-with-many-files` still have no cap. |
| `test_a_part_that_is_put_again…` | It has a case that is expected to fail. | **It failed if its proxy took a second**: the driver sent its outcome again, and ended before the harm. Mended by 2cc3fc56; such a lock holds for 12 s (measured). |
| `a_worker_tallies_and_publishes…` | It has 180 s for each 500 parts, not for all. | **Looser** in time. That wait is for a hang, which still fails it. Its checks are the same. |
| `World::settle` | It stops waiting after 30 s with no request. | **Looser**, only in how long it waits. No comparison changed. |
| the empty part; two tests of `bad_input.rs` | One must store a blank again. The others have their cloud driver back. | Stricter. |
| `test_files_that_have_moved…` | An edit was tried only by the real path. | Narrowed, though the link gave the refusal too (measured). It now tries both. |
| `test_new_columns_join_the_name_mapping` | It lost a column that is dropped and added again. | It follows a narrowed fix. That case is now an expected failure. |
| a damaged file in a ruled-out INPUT | It demanded a failure, and now a success. | It follows the fix, and still demands a refusal once the file is to be taken. |
| `test_folders_known_issues.py` | It was deleted. | Sound. Its four cases pass unchanged (measured). |
| other expected failures that pass; numbers of formats; shared helpers | They became ordinary tests, or follow the code. | As strict or stricter. |

## Steadiness

All of this is measured, and nothing failed. It cannot rule out a failure in a hundred runs.

| what | runs | nearest to its bound |
| --- | --- | --- |
| CI's seeds of the frozen driver, and of the one killed in the commit | 24 each | 97.1 and 102.6% of the truth |
| CI's seed of `bad-rows-outlast-their-drivers` | 24 | 95.6%, where 92 is allowed |
| seven trials of watchers, handovers, outages and second drivers | 5 each | 98.7 and 101.6% |
| CI's trials of the bill, costs, handovers, cloud drivers and watchers | 58 in all | |
| the commands of `misreads_of_a_job_or_a_manifest_are_an_outage` | 3,745 in all | each gave the expected error |
| six new or changed tests in `jobs` | 15 each | |
| 32 cases of late writes and tables; eight of the simulator | 3 each | the simulator's figures were the same each time |

## Claims

| claim | verdict |
| --- | --- |
| `compact` rightly refuses `p>=2026 AND p<'2027-01-01'`. | Agreed. 0.8.0 took 2027 too, and both plain forms work (measured). |
| `m=07` has a way on. | Agreed. The error's advice works, and 0.8.0 refused it too (measured). |
| A dead scratch bucket does not drop the others' notes. | Agreed. On 43b21800, 13 of 13 uploads were aborted. The four with notes in that bucket stayed, with a warning (measured). |
| No fix is possible for a lone `3.10`, an unseen log, a part lost under a manifest, or a name that a mapping has twice. | Agreed (reasoned). Each has two cases that look alike and need different answers. |
| K22; a store with no multipart uploads; a part that is uploaded again | Tried in vain, and not shown to be impossible. The attempts were not repeated. |
| K46, K62, K73, K118 | Reasoned only, and rightly marked as not reached. |
| Two testers' histories are slow and not hung; a resume's 10% over `--max-cost` did not repeat; the scripts of 0.7's bugs | **Not checked.** |

## Known issues with no expected failure

Two lines had none, and now have: codes that 0.8.0 converted, and its lost manifest under `--unique`. A slow piece with no right to abort still has none.
Nor has a worker that is missing from the bill after a driver's death in the commit, which only a capped excuse allows for.
