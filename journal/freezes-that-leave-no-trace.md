# Freezes that leave no trace

This goes on from [The bill's rare misses](the-last-dollar.md#the-bills-rare-misses). **The miss is traced, and not mended.** All figures are simulated.

## The problem

Billed history 921002148 has given 94% of the true GB-seconds on some builds, for a limit of 95%. A fifth of its workers are frozen for 30 s, and over a third of the replies are lost.
The experiment (34fbcc3b) plays its script under 130 other draws, and sets each row against its worker's true time. Two draws failed, at 93.0 and 94.9%. So a change that moves the draws has about one chance in 65 of failing that seed.

## The cause

A freeze whose moment comes after a worker has yielded strikes just before its reply. The worker has then written all that it will, and cannot count that time. If the reply is lost too, the store is the same as without the freeze.
The bill gives such rows the mean of those whose replies were timed. That rests on two or three freezes a job, and each is 0.6% of the bill. In the worst draw one freeze was timed, and 13 were not.

Survivorship was the wrong guess again. Under one driver, 10.9% of the yielding sorters that were timed had been frozen so, and 10.8% of the others. For mergers it was 5.4% of both.
There is a small bias, since the sorters of a driver that has left are frozen more often (14%), and none of those is timed.

## Other estimates

These were computed from the same rows by the experiment's script, and not built into the product. It takes the median of a kind's finished rows for the usual time, which is rough.

| the freeze of an untimed row | `sort`: mean and standard deviation | misses in 130: `sort`, and a later `status` | the worst |
| --- | --- | --- | --- |
| none | 96.8%, 1.4 | 11, 5 | 92.3% |
| **the mean of timed rows that ended alike, as now** | 98.6%, 1.6 | 1, 2 | 93.0% |
| the same, for each kind of work | 103.2%, 6.1 | 33, 40 | 138.6% |
| in proportion to the usual time that it left unused | 98.0%, 1.5 | 2, 2 | 92.8% |
| that, at the rate of all the job's freezes | 97.3%, 1.4 | 6, 2 | 93.1% |
| as now, with one more freeze than was timed | 99.3%, 1.6 | 1, 2 | 93.6% |

None misses less often. The last removes the bias, but then misses upwards too, at 106.1%. So the estimate stays, and so do the test and its judge. The bill is called an estimate, and its range held the truth in every draw.
Only the function service's own log of durations could tell more (reasoned, not built).

Seed 533 gave 98.9% on this build. Its earlier 90.5% came of workers that were still frozen when `sort` ended, which is a known issue, and it is in no test.
