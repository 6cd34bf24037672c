# A driver in a function

## The problem

Every invocation and reply crossed the laptop's link: 206 MB for 10 TB of clicks (simulated). A job stopped soon after the lid closed.
[The manual](../docs/internals/cloud-driver.md#how-it-works) has the design that was chosen.

## Options

Only the chosen ones were built. The others are reasoned, not built.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Who surveys? | The first cloud driver. | The laptop, which then hands a stored job over. | A long listing would need the laptop. The price is records in OUTPUT before there is a job. |
| How is the first driver started? | A synchronous call. | An event. | A full quota, a missing right and the job's end are seen at once. A driver that may not write to OUTPUT has no other way to say so. |
| What does the laptop read? | One bulletin of a fixed size. | The sessions, as a follower does. | Those hold about 400 bytes for each invocation, and no notes or errors. |
| What does the standby do? | It reads the bulletin. | A whole `sort` that follows. | That surveys again, and its workers count against `--workers`. |
| Where are the records? | In OUTPUT. | In a scratch bucket. | There may be none, and one may be dead. |
| How does Ctrl-C reach it? | The brief is deleted. | A flag in the bulletin. | A slow laptop's conditional write would always lose to one made twice a second. |
| What does a second `sort` do? | It starts its own relay, which follows by the lease. | It watches the first relay. | It must still compare the input and apply its own limits. |

## Figures

Simulated at 38d83a50 with `skysort simulate --kill 1% --slow 1% --keys clickstream`, one seed unless a range is given.

| job | `--driver laptop` | `--driver cloud` | the laptop's traffic |
| --- | --- | --- | --- |
| 1 GB | 4.5 s, $0.013 | 3.2 s, $0.014 | 2.6 MB, 31 kB |
| 100 GB with no faults | 12.7 s | 9.3 s | |
| 100 GB, six seeds | 13.1 to 15.2 s, $0.23 to $0.24 | 12.2 to 15.6 s, $0.25 to $0.28 | 21 MB, 0.09 MB |
| 10 TB | 168.5 s, $4.60 | 168.3 s, $4.57 | 206 MB, 0.9 MB |
| 10 TB, `--laptop-gone-after 5s` | waits | 168.7 s | |
| 10 TB of random records, on 20 and 2 Mbit/s | | 222 and 220 s | 1.2 MB |

With `--kill-first-drivers 1` and the laptop gone, 10 TB takes 18, 12, 22 and 17 s more for a kill at 3, 70, 92 and 160 s.
Four moments were tried, so the worst may be worse.

Two targets are missed. A kill was to cost 20 s at most: 7 s go to noticing it, and the rest was not broken down. 100 GB was to take 11 s, and does so only with no faults.
With faults the cloud driver gains nothing there, and costs a tenth more. In the one run that was examined, the last pass took 8 s, and was still starting repeats at 12.6 s.

Measured with `benches/cloud_driver.py` on 24 real workers, near 1d6ec167: three alternating runs of a test build, on a busy machine.

| case | 10 MB | 400 MB |
| --- | --- | --- |
| laptop | 5.4 to 6.1 s, $0.0023 | 46.4 to 48.1 s, $0.018 |
| cloud | 4.3 to 5.4 s, $0.0026 to $0.0028 | 45.4 to 46.7 s, $0.022 |
| cloud, killed at 12 s, in mid-pass | | 46.4 to 47.7 s, $0.022 to $0.023 |
| cloud, with a time limit of 30 s, which also shortens the workers' spans | | 53.9 to 55.6 s, $0.027 |

## The drivers' bill

At first the session of the driver on duty billed its standbys, and passed on what it had billed. A frozen driver's time was in no session: 15 of 40 `relayed-billed` histories were 5 to 47% low (simulated).
Now each driver has one line, its own count so far, and the latest line counts wherever it was found. A driver stores its last line as it leaves.

| case | billed | why |
| --- | --- | --- |
| frozen or cut off, and comes back | exactly | its own line |
| silent for good | to half a beat after its last line; against `--max-cost`, to its time limit | It looks the same dead or frozen. |
| falls silent just as another loses the store, and its time limit passes first | to its time limit | One outage is likelier than two faults at once. |

Two ways to tell death from a freeze were reasoned, not built. Lambda's destination for failed events gives a driver's end, but not that of the first, which is no event. CloudWatch is [late](the-bill.md#options).
Workers have the same gap once the driver that awaited their replies has left. So the histories' judge no longer demands the time of a freeze that lasts to the time limit, or of a driver's that outlasts the command.

Of 300 new histories, 297 then passed. In two, a watcher that had slept gave the bill as it stood at the job's end; it now reads that again. In 9200000034 two drivers are killed within half a second, which passes for an outage, and the bill is 8% high.

A watched relay that only follows another keeps no standby, since its laptop would start a driver. That was [not enough](bugs/second-sort-pays-for-a-follower.md), so one with the same command now ends.

## What failed, and wrong guesses

- **The same code is not the same driver if it forgets.** A driver lives no longer than a worker, so none ever saw three workers run out of time at one file. That showed when the whole suite of jobs
  was run once with cloud drivers. Timeouts are now counted from the table of attempts.
- **Each driver had the same parts read back again.** Every receipt for a part that two sessions had begun was in doubt, so a job could stay at 100% for ever. Sessions have no order, but a session's first ticket is past all that it knew of.
  A receipt now counts if its attempt is known to follow every start of that part.
- **Each driver began a large commit anew,** so one that took longer than a shift never ended. A successor that finds the manifest's index now has only the last check made.
- **`--max-cost` did not hold:** 102% in simulation, and 119% of a limit of $0.006 on a stalled store. Allowances assume a driver that costs nothing while it waits. The limit now keeps back 20 s of the relay, and counts a silent worker at its allowance.
- **The latest standby to arrive displaced the one before.** That needed no read, but the loser ran for 2 s and nobody billed it: with every event doubled and a limit of 12 s, the bill had 81% of the true GB-seconds. Now the newcomer leaves.
- **Two reserved slots were too few** (reasoned). A job that fills a small quota would keep the next job's driver out of the queue. One more is kept free.
- **A standby is as old as its leader,** so it is useless at the handover (reasoned). It retires first, and that frees the slot for a young one.
- **A role sees less than a user.** The log of a lake table lies above the INPUT, so the laptop still looks there.
