# Allowances, requests and slots after an outage

Three faults of 2133117a showed when the store and all workers were lost together. The real job here is 140 MB on 8 workers of 2 MiB/s, which takes 31 s
and $0.0055 when calm. Each figure for it is measured once, on a busy machine. The simulated tests are in `crates/sim/src/laptop/tests/outage.rs`.

## One outage used up any cost limit

Each worker got its share of 90% of what was spare, and the last free slot got 90% of the rest. A worker that vanishes may only be cut off, so it counts at
its whole allowance. A job under ten times its cost was refused its resume when it had spent 2% of that limit (simulated). With the stand-in killed, the real job
stopped at $0.0015 under `--max-cost 0.05`, and its resume was refused. It now finishes, for $0.0075.

| option | why not, or why |
| --- | --- |
| count a vanished worker at its estimate | The limit would no longer hold for workers that are cut off. Reasoned, not built. |
| count it at the minute in which it ends by itself | That bounds its time, but not its requests. Reasoned, not built. |
| a fixed multiple of the likely cost | A slow link, or one large gzip file, would be cut short again and again under a limit with room to spare. Reasoned, not built. |
| **the most of: 4.5 times the likely cost, three times any allowance that was used up, and a share of a tenth of what is spare** | kept |

No allowance is larger than before, so the limit holds as it did.

## Unanswered tries were billed

A try whose connection breaks may have been served, so it was billed. After 25 s of outage the job reported 4,038 reads for 1,536, and 1,102 writes for 690.
Now such a try is billed at the store's next answer, unless eight in a row break first. The same job reports 1,085 reads for 1,085.
A try that times out is still billed: a stalled store may yet serve it.

## Lost workers held their slots

With the stand-in killed for 3 s, the job took 105 s. A worker whose reply was cut and whose record stands still is dead or frozen, and Lambda has no call that tells which.

| case | what is known | now |
| --- | --- | --- |
| no `--workers`, or one that is not under the quota | Lambda refuses the successor of a worker that is only frozen | the slot is free once a renewal is missed: 14 s more than calm in each of three runs, from 74 |
| a record that is read again unchanged after two minutes | a worker ends after a minute without a record, and may be frozen for another | the slot is free; under 25 s beyond an outage of 130 s, from 67 (simulated) |
| `--workers` under the quota, and a shorter outage | nothing | still a minute: 64 s more |

For the last case I considered taking many workers that fall silent together, with their replies cut in an outage, for dead. It would nearly always be right.
But a laptop that loses its network while its workers are frozen sees the same, and would pass `--workers`. Reasoned, not built.
