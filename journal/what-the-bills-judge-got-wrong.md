# What the bill's judge got wrong

Several trials came within 2% of the limit of 5%. In each, the bill was set against the logs for every worker, driver and command. Most of each error was in the judge's truth.
All figures are measured, and those on the right are of the same recorded trials unless they say otherwise. The limit is as it was.

| trial | it gave | cause | now |
| --- | --- | --- | --- |
| `cloud-drivers-hand-over`, `cloud-driver-is-frozen` | up to 103.8% of the requests | A `wait` that finds its job ended reports its own 30 requests, as `sort` does. The truth had only those of `sort` and `resume`. | 100% |
| `more-workers-than-a-session-lists`, and the later bills of `live-bill-of-many-workers` | up to 104.6% of the requests | On a link of 16 KiB/s, a worker asks again for a silent download, and gives that up when the first speaks. The truth left such reads out, and the stand-in did not even log one that was still on the link. S3 may bill them. | 98.8 to 100.2%, in four new trials |
| `watchers-share-a-job` | 96% of the requests | The first `sort` deleted the relay's records before the second had seen its end. The second started drivers, which found nothing left to do. Later bills leave such a sort out, and the docs now say that of its drivers too, which cost about $0.0001. They still count against `--max-cost` and in comparisons of cost. | 99% |
| `second-driver-joins`, under a cloud driver | 97% of the dollars | Listings of the queue name no job, so each of two jobs was charged with the other's. | 100% |
| the same | 103% of the GB-seconds | The truth stopped at the command's end, but the bill rightly has the standby's last half second. | 99.7 to 102.1%, in six new trials |

Reads that were given up, a `wait`'s own requests, drivers with nothing to do and a standby's last moments count only towards the most that a bill may say.
The stand-in's part is shown by `a_read_that_is_given_up_on_the_link_is_logged`, in `crates/local-cloud/tests/store/limits.rs`.

The product's own faults have their pages: [two](bugs/killed-twins-lower-the-bill.md) [kinds](bugs/killed-merger-is-billed-for-its-peers-reads.md) of estimate for killed workers, and [a deleted record](bugs/finished-worker-loses-its-record.md).

`watcher-is-interrupted` was once at 96%. It gave 97.9 to 102% in 13 runs, and the 96% was not seen again, so that is not traced.

## Excuses

The judge kept three findings of a rule before it applied a scenario's excuses, so three known ones could hide a fourth. It now excuses first, and `every-rule-can-fail` shows that.

| scenario | was allowed | is allowed | measured |
| --- | --- | --- | --- |
| `bad-rows-outlast-their-drivers` | a bill of 90% | [92%](bugs/killed-twins-lower-the-bill.md) | 95.2 to 101.5% |
| `cloud-driver-is-frozen` | 109% of the requests | nothing | within 2% |
| `cloud-driver-is-killed-in-the-commit` | any figure, and drivers that stay for any time | figures down to 80%, and a stay of under 30 s | 84% and 13 s, before the fix |
| `cloud-drivers-in-an-outage` | any figure | 80 to 120%, which is two drivers' whole lives | 98.7 to 101.6% |

Two excuses still have no cap. `live-bill-of-many-workers` allows any figure of its live `status`, which [has reached 241%](checking-the-promises-of-0.7.0.md).
`every-reply-is-lost-with-many-files` allows any number of workers in its listing.

An independent auditor (a model) read these changes. It found that the drivers with nothing to do had been left out of the rules on cost too, which is mended.

## A trial near its time limit

`resume-keeps-the-cost-limit` with an odd seed took 69 to 135 s, and a command counts as hung after 150 s. Its first `resume` takes about a minute to spend the limit, as with an even seed.
Before that, it waits out the minute for invocations that never left the dead driver, which is a known issue. That command now has that minute more.
