# Which of the scheduler's rules earn their place

All figures are simulated, on one bucket, with 1% of workers killed and 1% slow unless a setting says otherwise.

## The problem

The scheduler had 81 constants in 14 files, and about 30 rules. Each rule had answered one trace, and nobody knew whether later
ones had made it needless. An experiment took a patch and a build.

## One `Tuning`

The constants are now the fields of one flat struct, which `simulate --tune` overrides by name. A sort has no such option: the
engine asks its `Environment`, and only the simulator's gives anything but the defaults. Nested structs, one for each module, were
not built, since three constants are shared and a flat name is easier to type. A macro declares each field once. Overriding through
serde would have needed every time as a float, or an attribute on each.

## Method

A build of 16794dd with a switch at each rule that `--tune` cannot turn off; the switches were not committed. Each entry is the change
in mean seconds without the rule, in percent, and then in dollars where that matters. Rules change which random draws a run gets, so
differences under about 3% are noise: 5% beside a rival, and 10% in the last column, which is one seed.

| column | job | seeds | with every rule |
| --- | --- | --- | --- |
| small | 10 GB | 12 | 8.8 s |
| silent | the same, 1% vanished and 1% paused | 12 | 9.9 s |
| calm | 1 TB | 2 | 63.7 s |
| rival | 1 TB; a rival takes 4,500 reads a second for 15 s in each 30 | 2 | 98.0 s |
| starved | 1 TB, 1,000 reads a second | 2 | 137.2 s |
| silent 1 TB | 1 TB, 1% vanished and 1% paused | 2 | 75.5 s |
| narrow | 5 GB on 2,000 workers of 64 MiB, at 128 KiB/s | 1 | 271.9 s |

## Rules that stay

| without | small | silent | calm | rival | starved | silent 1 TB | narrow | where else it counts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| replacing slow workers | +50 | +34 | +139 | +95 | +51 | +111 | +63 | |
| the window | 0 | 0 | +3 | +45 | +22 | +2 | | |
| cutting the rate | 0 | 0 | 0 | +6 | +37 | +1 | | 1 GB at 50 reads a second: +462 |
| backups | +23 | +37 | +1 | +14 | 0 | +8 | +13 | they are 29% of a small job's bill |
| pacing | +12 | +11 | +2 | +5 | −2 | +2 | +2 | 10 TB: within 4%, with 1.7 times the refusals when calm |
| planning with the average rate | 0 | 0 | +1 | +28 | −1 | +3 | | |
| stealing | 0 | 0 | 0 | +16 | 0 | +1 | +10 | |
| the margin on spans | +2 | +6 | +2 | +22 | −1 | −4 | +3 | a small job costs 11% more |
| slow start's growth | 0 | 0 | −1 | +6 | −3 | 0 | +59 | |
| slow start altogether | 0 | 0 | 0 | +4 | +2 | 0 | +5 | half of all requests refused: −15, but 7% dearer |
| the wide window before any refusal | −1 | +4 | 0 | 0 | 0 | 0 | | 20% paused and 5% stalled: +9 |
| rising early after a rival | 0 | 0 | 0 | +4 | 0 | 0 | | |
| copying overdue workers | 0 | 0 | 0 | +1 | −2 | +3 (8 seeds) | 0 | 20% of writes acknowledged late: +27 |
| racing a copy | 0 | +4 | +2 | 0 | −3 | +3 | +5 | 300 writes a second: +9; late acknowledgements: −14 |
| dividing a step evenly | +2 | +2 | 0 | +9 | +1 | +1 | +9 | |
| knowing random refusals by the writes | 0 | 0 | 0 | 0 | 0 | 0 | | half of all requests refused: +277 |
| the cap on steady reads | 0 | 0 | 0 | 0 | 0 | 0 | | files of 1 MB at 1,000 reads a second: 60% dearer |
| noticing an overload | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 50 reads a second: 18% dearer |
| fewer records when writes are refused | 0 | 0 | 0 | 0 | 0 | 0 | | 300 writes a second: +20 |
| allowing for a record's retries | 0 | 0 | 0 | 0 | 0 | 0 | | 300 writes a second: +7, and 14% dearer |
| the budget of copies | 0 | 0 | 0 | 0 | 0 | 0 | +1 | 90% paused for 3 s: 36% dearer |
| following how late records come | 0 | 0 | 0 | 0 | 0 | 0 | 0 | see below |
| the longest span | 0 | 0 | 0 | 0 | 0 | 0 | | four jobs: +24 |
| the shortest span beside other jobs | 0 | 0 | 0 | 0 | 0 | 0 | | four jobs: +1 to +3, and up to 3% dearer |
| delayed acknowledgements | 0 | 0 | 0 | 0 | 0 | 0 | | 10 TB of clicks on 8 buckets: +3 (4 seeds) |
| a merger's own pace, under 500 reads a second | 0 | 0 | 0 | 0 | 0 | 0 | | 10 TB at 1,000 a second: +3 (4 seeds); 1 GB at 50: −19, and at 19: −33 (16 seeds) |
| staggering groups | 0 | 0 | 0 | −2 | −2 | −1 | +3 | 300 writes a second: +6 |

Each has a unit test, and each test but those of the two that were put back was seen to fail with its rule switched off.

- **Three wrong guesses.** Pacing, copying overdue workers and slow start's growth were expected to go, since 10 TB does not miss
  them. Each is missed elsewhere: by small jobs, when acknowledgements are late, and on narrow links.
- **Two were deleted and put back,** since 10 TB missed them where nothing smaller had: delayed acknowledgements, and a merger's own
  pace. The second is a poor trade for small jobs on a store with almost no reads.
- **Following late records** does nothing alone in the simulator. It stays because real processes needed it
  ([stragglers](stragglers.md)). Without it, the budget and the excuse for a slow check together, the job with 90% paused took 31%
  longer and cost twice as much.
- **The weakest that stay.** Staggering costs 2 to 5% in dollars at 1 TB and gains no time there. It was kept on its
  [earlier figures](overlapping-passes.md) for 10 TB, which were not taken again. The budget of copies is a trade: without it, a job with
  20% of its workers paused for 30 s is 36% faster, and 1 GB at 50 reads a second 32% faster.

## Rules that went

| rule | without it |
| --- | --- |
| Refusals that stay when the load falls are ignored. | No figure changed, in 21 settings. |
| A check that took over a second excuses its worker for as long. | Between −3 and 0 everywhere. The next check backs off by about as much anyway. |

## What remains

**Random refusals that spare the writes still sink a job.** The first rule that went was meant for them, and its unit test passed, but
it never fired in a whole job. It needed deliveries to keep up with the rate for rounds on end, and they come in clumps. With 40% of the
requests for runs refused, 100 GB in two passes on 200 workers sinks to 10 reads a second and takes 850 s, with the rule or without.
With no cuts at all, one seed takes 156 s. A rule that compares the reads served, and not the rate, with the share refused should
work (reasoned, not built).

## Six histories that hung

Seeds 7003535, 52017988, 52041254, 52054334, 14810813617 and 14810816542 had one cause. In each, the tally found a part lost, and a
second run began while workers of the first held every slot. Their age was capped at the function's timeout of 60 s, and silence was
counted from that age, so it never reached the 60 s that free a slot. A slot now ends at the timeout.

A hang shows only hours later, far from its cause. So builds with debug assertions now check, every tick, the things whose failure would
be one: every attempt has a check due, every claimed cell has an owner or is on its way back, the board's counts and queue follow from its
cells, and the reads that admission has booked are those of the attempts.

## What new seeds found afterwards

| history | what happened | whose fault |
| --- | --- | --- |
| billed 1758 | A backup of an adopted span made a stored cell again. | The scheduler's. It now asserts that no stored cell is handed out. |
| misread 930000089 | A read was cut and reopened, and the same bit was flipped in a marker's version and in its complement, so a misread passed for another file. | The simulator's: a real CRC would have seen it. The complement is now rotated. |
| table 920000244 | The store lost a split's columns, and the resumed job rightly read the split again. | The judge's: it was told only of damage to records. |

The bill's check had excused the whole pause of each worker that was still frozen at the end. With no margin, 17 billed histories in
1,000 fail, by up to 12% either way: a driver cannot know how long a pause will last unless it waits. Excusing only the part
that is still to come left three of those 1,000 failing, each by reporting 6 to 9% too much. Once the driver weighed more evidence of a freeze,
the margin went altogether: 3 of 2,000 new histories fail (880744, 881326 and 881815), each 6% low.
