# A driver measures its own link

## The problem

At 2133117a a worker's silence counted from the moment its invocation was queued. On 2 Mbit/s a wave of 2,000 tasks takes over half a minute to leave.
The driver replaced workers that had not begun, and each replacement joined the same queue. Its reads of their missing records took the rest of the link.
10 TB of random records failed after 1,612 s, and over 16,000 replacements (simulated).

## Options

| option | why not, or why |
| --- | --- |
| a flag for the link's speed | Nobody knows it, and it changes. Reasoned, not built. |
| noting when a request's body has been taken | That only shows that the kernel has it. Reasoned, not built. |
| a window of unconfirmed invocations | A confirmation takes 0.7 s, so 20 Mbit/s needs a window of 600. A job of 400 workers never meets it. Reasoned, not built. |
| a record's age when it is read | It bounds the wait only to within a renewal, which is up to 10 s. Reasoned, not built. |
| smaller tasks | Half of a sorter's invocation is signed headers, so this moves the cliff by under a factor of two. Reasoned, not built. |
| **the worker reports when it began, by its own clock** | kept |

The clocks need not agree. An invocation's *wait* is how much longer it took to arrive than the quickest one did. The present wait is the median of the
last nine, and has three uses:

- The clock of a worker that has not been heard of stands still for up to twice that.
- Above 2 s, fewer records are read at once, in proportion.
- Above 3 s, a late reply is not billed as a freeze.

They were built together, and not measured apart. Nothing paces invocations, and spans are still sized for 20 Mbit/s.

## Results

Simulated, with `skysort simulate --size 10TB --kill 1% --slow 1% --client-link RATE`, one seed. "After" is the commit
"Measure how long invocations wait on the driver's link".

| link | before | after |
| --- | --- | --- |
| 2 Mbit/s | fails after 1,612 s | 382 s, $6.31 |
| 3 Mbit/s | 656 s | 299 s, $6.18 |
| 5 Mbit/s | 399 s | 256 s, $6.10 |
| 20 Mbit/s | 224 s, $5.95 | 223 s, $5.95 |

The two middle figures under "before" are from an older build, which still read its parts back and took 295 s on 20 Mbit/s.

Measured on the stand-in, without faults, once each on a busy machine. Every result passed `verify`.

| job | build | seconds | invocations | replaced as silent |
| --- | --- | --- | --- | --- |
| 100 MB, 100 workers of 128 KiB/s, 0.5 Mbit/s | 2133117a | 93 | 235 | 14 |
| | after | 70 | 205 | 0 |
| 1 GB, 400 workers of 1 MiB/s, 2 Mbit/s | 2133117a | 81 | 2,632 | 138 |
| | after | 63 | 2,560 | 53 |
| 200 MB, 400 workers of 64 KiB/s, 2 Mbit/s | 2133117a | 103 | 1,438 | 54 |
| | after, with the slow checks below | 87 | 1,339 | 5 |

The later builds also have the store check their parts, which saves some of those seconds. On 20 Mbit/s the first job takes 58 s and the same 205 invocations.
I did not find why the last five were replaced.

## What failed

The job of 1 GB says little: it overloads the machine, and with no limit on the link it replaced 157. But 30 of its 53 came within one second,
4.5 s after a wave began. I had pictured one queue. With a connection for each invocation they share the link evenly and all arrive at once, so no arrival
warns of the rest. The reads of records share that link too. Since "Take slow checks as a sign that invocations are on their way", one that takes over 0.5 s
also stops the clocks of unheard workers, for twice its time and at most 10 s.

## What is left

Replies queue on the way back too, and that is not measured. At 2 Mbit/s about 1,170 finished workers were taken for overdue (simulated). Few were copied, since
the driver first looks for their cells, but those looks are reads that it need not make.
