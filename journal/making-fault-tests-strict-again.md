# Making the fault tests strict again

An audit (by a model) listed tests that had been loosened after they failed. All counts here are measured, at a load of 80 to 140 on 32 cores.

## A wrong test

`what_a_destroyed_store_held_is_copied_so_that_another_can_go` waited for 202 files, and counted the drafts of copies among them. So it could destroy
an object's last copy. It now waits until two stores have each object's contents under one name. Two other tests counted files in that way, and now check the same.

| run, with [the](bugs/stand-in-503-before-any-fault.md) [fixes](bugs/stand-in-slow-disks-elect-no-leader.md) to the stand-in | syncs delayed by up to | failed |
| --- | --- | --- |
| that test | 150 ms; 500 ms | 0 of 100; 0 of 24 |
| the whole suite of the store | 150 ms; 500 ms | 0 of 3; 0 of 1 |
| the new test of a machine that stands still | nothing; 150 ms | 0 of 24; 0 of 60 |

## Tests that had been loosened

| test | now | what it shows |
| --- | --- | --- |
| twelve fills of a fleet | They ask once. | [A bug](bugs/stand-in-503-before-any-fault.md), mended. |
| `a_job_at_its_cost_limit_is_not_joined_again` | As it was, and with a twin that has no session. | [A bug](bugs/resume-joins-at-its-cost-limit.md), mended. Before that the test itself passed 16 times of 16, but the twin failed. |
| `rival-killed-halfway` | Its first driver is always stopped before the commit, so a part is always lost if there is one. | Nothing in 16 trials. It had been wrong to damage a finished result. |
| random feeds under kills | Both drivers get the same kills. | 12 of 12 pass, but a cloud driver takes 72 to 182 s. |
| the limit on cost under frozen drivers | Restored, with 60 seeds. | A bug, mended: 10 passed the limit, by up to 5.5% (simulated). The one old seed had failed only because both drivers froze at once. |
| a slow worker and scarce slots | It asserts the revocation. | Nothing. |
| the advice of `status` once input is mended | An expected failure. | `status` does not look at the input. |
| memory that has run out | The jobs test stays loose. A test of the scheduler is an expected failure. | A later run begins with the smallest size. |
| the records that an old result gains | They are named for each version. | Nothing. |
| relayed-billed 9200000034 | It is pinned. | It passes. Nobody had noted the three other seeds that missed. |
| `second-driver-joins` | It has a twin with cloud drivers. | 1.03 to 1.12 times the cost. Up to 1.3 counts as a known issue, since 1.24 was seen before. |
| `editions-are-written-after-the-commit` | It has a twin with parts of 4 MB, outside CI. | 6 of 6 pass, in 91 to 124 s of a command's 150. No late edition was seen. |
| the lines of bad rows | The judge demands them up to 256 MiB. | A known issue of `bad-rows-outlast-their-drivers`. |
| `check_bill` in the simulator | **Still loose.** | The product would have to report a range. |

## Scenarios that CI left out

All 54 passed once, and so did the five seeds that had failed or hung. Eighteen then ran six times, with the bill held to 3% in place of 5%.
The fourteen that always passed are now in CI. These four would fail it now and then:

| scenario | beyond 3% | worst |
| --- | --- | --- |
| `watcher-is-interrupted` | 4 of 6 | 105.4% of the GB-seconds |
| `cloud-drivers-keep-the-cost-limit` | 1 of 6 | 94.9% of the requests |
| `watchers-share-a-job` | 2 of 6 | 96% of the requests |
| `cloud-drivers-under-store-faults` | 1 of 6 | 97% of the dollars |

`bad-rows-outlast-their-drivers` stays out too. Of six seeds, three were beyond 3%, and seed 4 draws a gzip file that no worker reads in its 12 s.
