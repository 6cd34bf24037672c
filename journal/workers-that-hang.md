# Workers that hang at their memory limit

## The problem

Users report Lambda functions that reach their memory limit and then run until their timeout. Only `Runtime.OutOfMemory` moved a cell up a size.
Workers peak at over 90% of their size and all those of a pass are alike, so 2,000 could hang together. They would hold the quota for 15 minutes and cost $19, and their copies would do the same.
None of this has been seen on AWS with this worker.

## The options

| option | verdict |
| --- | --- |
| Only move cells up after a silence | Reasoned, not built. Nothing cancels an invocation, so with the quota full the larger worker is refused for 15 minutes. |
| A thread that watches the resident size, and exits | Reasoned, not built. It cannot see sockets or Lambda's own process, and in a thrash it may not run. |
| `RLIMIT_DATA` | Reasoned, not built. It counts pages that were never touched, so it would kill sound workers. |
| **A POSIX timer with SIGKILL, which the worker keeps setting** | Chosen. The kernel needs no code of the process to run. |

The timer is 100 s. A shorter one would kill workers that are only frozen, which now close in good order and leave their figures for the bill.
A longer one would fire after the driver has stopped listening for the reply, and it is that reply which tells a hang from a worker that vanished.

## Which work moves up

One silence is usually a lost worker or an outage, so cells move at their second. A death that comes over a minute after a silence is a hang, and moves them at once.
At first three hangs moved up only their own pass. Each pass and kind of step then found out for itself, and a job lost 420 s (simulated, `--hang-below`). Now the size is used no more.

## Measured

50 MB on a quota of 4, with every worker stopped by SIGSTOP in the first pass, one run each:

| build | result |
| --- | --- |
| 6d13babc | unfinished after 420 s |
| with the timer | 116 s. Four workers of 384 MiB were killed at 100 s, and the rest had 512 MiB |

## What is left

The timer is off between a worker's answer and its next task, since Lambda freezes the process then. Drivers in functions have none. `doctor` does not fill each size to its budget.

An independent checker (a model) had every size hang. Two jobs then truly cost 141% and 197% of `--max-cost`, and one said $0.018 for $0.042 (measured).
A silent worker counts for 60 s and this one lives for 100, and `correct_for_reply` bills a late death only if it is a timeout. [A shorter timer](limits-that-still-broke.md) has since mended both.
