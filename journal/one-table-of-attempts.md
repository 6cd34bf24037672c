# One table of attempts, and one leader

## The problem

At fb35f82 an invocation had four bookkeepers: the scheduler, the event loop, the ledger and the report. A check from outside found no wrong
result, but each of these faults (measured):

- A resume listed the stored cells once, and knew the dead driver's workers only as a count of slots. It waited for them, and then sorted again
  what they had stored.
- Two drivers each ran the whole job, at 1.4 to 1.7 times the cost.
- One record that could not be read failed the job, and then `status` and `cancel`.
- `--max-cost` was checked only at a launch, against a forecast.

## The table

A row is opened by a launch, or by replaying a session or a worker's record. The scheduler has no rows of its own: its decisions are fields of
the table's. So adoption is 70 lines. A row's step has a different number in each driver, since stages are added in the order in which they
finish, so a launch now names its series.

| choice | why |
| --- | --- |
| The table's clock is Unix time. | An adopted worker began before this command did. With a clock that starts at zero, its times would be negative. |
| A session stores only the launches of open rows. | Their figures are in the workers' records, which a replay reads anyway. |
| An adopted worker's reports mark cells as done, but give no facts about splits. | Its split may have been read again since. Only the object's label says which reading was stored. |
| The scheduler keeps its own estimate of speed. | It needs workers that are under way, and their steps, which a replay does not have. The bill and the report share the medians of finished rows, and fall back on the scheduler's figure, which the launch carries. Merging all three was not tried. |
| After a death, the next cells are asked for by name. | A listing costs 12 times as much as a HEAD, in each of 16 buckets. A record alone is up to 10 s old, and its worker has stored more since. |

The aim was a third fewer lines. That failed: the files that were replaced had 2,615 lines without tests, and those that replace them have about
3,700, of which the lease, following, adoption and allowances are new. The engine's part fell from 1,609 to 1,190.

## The lease

| option | verdict |
| --- | --- |
| store each wave of launches before invoking it | Exact, but a round trip for each step: about 0.3 s of a 3.6 s job. Reasoned, not built. |
| reserve numbered slots ahead | A successor cannot tell a slot that was reserved from one whose worker is frozen, and would hold each for 60 s. Reasoned, not built. |
| use the session as the lease | A session can be 100 kB, and waits behind invocations on the uplink. Reasoned, not built. |
| **a small record whose every write reserves all slots for 5 s** | A successor waits 7 s, by when the last worker has a record. |

The driver that creates the job leads at once, and writes the lease in the background. So a small job waits for nothing more: from the job's
record to the manifest, 1 GB took 3.34 s before and 3.33 s after (simulated, mean of 40 seeds). The price is a wait of up to 7 s after
`kill -9`, in which the old workers go on. Ctrl-C hands the lease back.

The lease also tells an outage from one bad name. A record that takes 5 s to read counts as missing only while renewals get through. While they
do not, no worker is judged, and no time counts as silence.

A term of a fixed length hung any job whose renewals all took longer: each term was over when its reply came, and nothing failed, so no
patience ran. With a round trip of 6 s, 2 GB never ended, where fb35f82 took 48 s (simulated). Starting the term at the reply would let a
laptop that slept in between invoke beside its successor (reasoned, not built). So the next term is longer by the last one's delay beyond 2 s,
and the lease tells a successor so. It grows by 5 s at a time, so that one sleep does not make a successor wait as long again.

## The cost limit

An allowance of 1.5 times the forecast would let no worker finish a cell on links that are 2.3 times slower than assumed (reasoned). So a worker
gets an equal share of all that is spare, and gives back what it does not use. Work waits for that money, and the job stops only when nothing is
running.

## What was wrong at first

The first version passed 6,000 histories, but 8 of 400 billed ones missed by more than 5%, where fb35f82 missed 2. Comparing each row
with its true invocation showed why. The rows that are marked measured came from real processes.

| symptom | cause | remedy |
| --- | --- | --- |
| workers that ran for 30 s were billed 0.4 s | The second driver stopped them by deleting their records, and then died too. | A session keeps what any deleted record said. |
| a worker was frozen for 30 s after its last record | Its reply was no longer awaited. This was part of history 5027's miss. | The reply is awaited for a minute more, and corrects the row. |
| 4,700 reads were missing | A frozen worker's late write made a committed job look unfinished, and the next command tallied it again on workers. | A session that has seen the commit through settles it. |
| a worker that ran for 179 s was billed 10 s | A check from before the laptop's sleep found no record. On waking, the driver deleted the final one. | A driver that does not lead judges nobody. |
| with a stalled store, the bill was 17% of the true one (measured) | The driver left at the limit without the replies, and the workers could write no records. | It waits for them. One that vanishes counts at its allowance. |
| a job with a follower cost 1.3 times as much (measured) | Each look listed 16 buckets, every 2 s. | A follower reads only sessions, and repeats no clean-up. A leader looks once for each 100 looks' worth that the job spends. |
| GB-seconds were 14% too high | Workers that were killed, and whose replies were lost, were billed as frozen ones are. | One that is silent for longer than any freeze has lasted is taken to be dead. |
| GB-seconds were 8% too low | The last driver had seen no frozen worker wake, so it billed seven as dead. | A session stores how silences ended, and later ones count that in. |
| the same, under one driver | The only workers that had woken were frozen after their last records, which did not count. | Their late replies count. With no such evidence, frozen workers are still billed as dead: billed history 911001480 is 8% low. Billing half of an unexplained silence would overstate every short job whose workers vanish (reasoned, not built). |
| then, 6% too high | A new driver took killed workers of the last one for frozen. | Where no reply can come, the deaths that replies have shown count too. |
| 6% too low | A dozen workers were frozen after their last records, and their replies were lost. | Nothing shows that time, so it is [estimated from the other replies](judging-handovers-and-limits.md#what-failed-next). Billed history 921002148. |
| 2,100 reads were missing | Two frozen workers of the tally woke after the clean-up, found no receipts, and inspected every part. | Such a worker stops. |
| on a machine with five times as much work as cores, GB-seconds were 5.1% too low (measured) | A last record left out the time of its own write. | It adds twice the time of the write before. |
| one flipped bit made format 3 read as format 2 | The checksum did not cover the format. | Now it does. |

The report's count of kills missed one in 2 of 34 real jobs (measured). Each was a backup that died after the outcome was stored. To count it,
the command would have to wait for workers that it does not need, so the test asks for every kill up to the last part, and no more.
