# CI in minutes, not an hour

`.ci/run` took 2,764 to 3,660 s on 32 cores, and tests that needed a quick machine had refused sound changes. It was to take at most 1,200 s warm and 1,800 s
from a fresh clone, with every test kept and no limit loosened.

All figures were measured on 32 cores that other builds kept at a load of 40 to 230. So CPU seconds are the measure here, and wall times are upper bounds.

## Where the time went

One pass over 73652c9e, with each Rust test and each of the checker's trials in a process of its own. Its CPU time includes that of its orphans.
The scripts are in the history: `git log -- benches/ci`.

| | tests | sum of wall times, s | CPU, s | the longest, s |
| --- | --- | --- | --- | --- |
| the tests' build, of this project's crates alone | | | 1,611 | |
| the release build, with its dependencies | | | 2,459 | |
| the same, of this project's crates alone | | | 1,058 | |
| the lints, from nothing | | | 576 | |
| `jobs` | 615 | 3,213 | 913 | 108, but for [one that hung](bugs/out-of-memory-taken-for-bad-luck.md) |
| … of which `bill`, `patience`, `queue` and `report` | 46 | 706 | 133 | 87 |
| the simulator | 105 | 690 | 1,307 | 78 |
| the stand-in | 197 | 603 | 139 | 56 |
| all other Rust tests | 617 | 92 | 83 | 31 |
| the checker's trials | 232 | 5,697 | 1,787 | 107 |
| interop, in 12 processes | 288 | 155 in all | 622 | 57 |
| the browser | 8 | 60 | 60 | |

All tests together need about 4,900 s of CPU, which is 150 s of 32 cores. The builds need as much again. The rest of the hour was waiting, one thing after another.

## What was done

| change | what it gains by itself |
| --- | --- |
| Steps run side by side, each as soon as those that it needs have passed. | The time is that of the longest chain: the tests' build, and then `cargo test`. |
| `cargo test --workspace` runs once, as the README has it. | The four timed modules had run in turn, for about 300 s. |
| Interop runs under pytest-xdist, and a port stays claimed while its process lives. | 155 s in 12 processes. In one it would be about ten times that (reasoned). |
| Clippy has a folder of its own. | It no longer waits for cargo's lock. |

With fewer than 16 cores the steps run one at a time, as before. A step that fails stops only those that need it, so one run shows every failure.

Each step prints its wall and CPU time. This whole run rebuilt every crate of the project, at a load of 130 to 280, and took 1,553 s:

| step | began, s | wall, s | CPU, s | tests |
| --- | --- | --- | --- | --- |
| lint | 7 | 514 | 140 | |
| build | 0 | 622 | 1,820 | |
| test | 622 | 931 | 2,865 | 1,612, of which 3 failed for changes that were mended next |
| release | 0 | 1,077 | 1,222 | |
| promises | 1,077 | 264 | 1,510 | 233 |
| interop | 1,077 | 329 | 745 | 314 |
| browser | 1,077 | 343 | 80 | 8 |
| package | 1,077 | 299 | 46 | 12 |

It used 8,400 s of CPU, and so had 5.4 cores on average. No test failed for want of a core. With all 32, the longest chain should be about 130 s of building and 330 s of tests,
and 100 s more from a fresh clone (reasoned, not measured).

## Keeping the timed tests steady

The stand-in runs its workers at niceness 10. So anything at the usual priority beside them had nine times their share of a core: another test's driver, a compiler,
or the simulator. That is the likely reason why the tests of the bill were starved; the experiment below shows the direction, but never reached their limit.

Eight jobs of the bill's test with 15% kills, four at a time on two cores, beside eight endless loops. The test allows 5%.

| the loops' priority | error of the reported GB-seconds |
| --- | --- |
| no loops | −0.3% to +0.4%, and one of +1.9% |
| the usual | −1.7% to −0.9% |
| niceness 9 | −0.4% to +0.1% |
| niceness 19 | −0.4% to +0.3% |
| the idle class | −0.3% to +0.3% |

A process needs no privilege to lower its priority, so everything else gives way:

| priority | who | set by |
| --- | --- | --- |
| the usual | the timed modules of `jobs` and its tests of thousands of files, the checker, and the small suites | |
| niceness 9 | the other tests of `jobs`; the pytest stages | `World`; `.ci/run` |
| niceness 19 | the simulator's tests that use every core; the tests' build | the tests themselves; `.ci/run` |
| the idle class | the release build, and the lints | `.ci/run` |

Niceness 9 leaves each stand-in ten steps ahead of its own workers, as it always was. A plain `cargo test` has the same protection as CI, on Linux.

| not chosen | why |
| --- | --- |
| A lock that keeps timed tests apart from the others | The harness starts tests by the alphabet. Each timed module would wait for tests of up to 108 s to drain, and then hold up the rest for up to 87 s: about 250 s more (reasoned, not built). |
| A test program of their own for the timed modules | About 90 s more in series, and no protection from other stages (reasoned, not built). |
| A session for each timed test, which Linux schedules as an equal of all the rest | It does nothing within a control group, and Ctrl-C would leave stand-ins running (reasoned, not built). |
| cargo-nextest | It would overlap the programs that wait with those that compute: all tests took 324 s with only 20 at once, and that with the hung one. But the README's command must need only Rust, and the checker's chain is nearly as long as that of `cargo test`. |
| Retries | A test that fails now and then has found something. Both that did here had. |

## Build settings, left as they are

The engine's library is on the longest chain. CPU seconds of one build each:

| settings | CPU, s | why not |
| --- | --- | --- |
| `opt-level = 1` with line tables, as it is | 243 | |
| no debug information | 214 | CI and a developer would no longer share a build. |
| that, and `lto = "off"` | 164 | The simulator's 1,300 s of CPU would grow (reasoned). |
| that, with 64 codegen units in place of `lto = "off"` | 254 | No gain. |
| no debug information, and `opt-level = 0` | 32 | Workers would be several times slower, which changes what the timed tests mean. |

The `jobs` crate took 45 s of the 244 s of the tests' build, and the engine 164 s, so splitting `jobs` would gain little. The release build is what ships, and keeps its settings.

## What failed, and wrong guesses

- **That waits which parse the whole request log every 5 ms were a cause.** The process of `jobs` used 107 s of CPU for all its tests, making and checking data included. They are unchanged.
- **Niceness 19 for the ordinary tests,** with the simulator left at the usual priority. On a machine that had about four cores to spare, its 32 threads took them all, and the browser's stage needed 480 s.
- **That niceness holds for every child.** Linux gives each session a share of its own, so the interop tests' servers now get a process group, and no longer a session.
- **That the two tests which failed had only been starved.** One had found [a bug](bugs/out-of-memory-taken-for-bad-luck.md). The other, the checker's `rate-cut-to-a-tenth`, compares the bytes
  that two jobs read, as multiples of what each must read. It left the parts out of that, although workers read them back. When only one of the jobs compressed its intermediates, it got
  2.23 against 1.41, where the truth was 1.12 against 1.06. With equal codecs its bound is unchanged.

## The result

Measured on 32 cores, each time beside 12 threads of fault histories for part of the run.

| run | seconds | the longest chain |
| --- | --- | --- |
| d35a7c04, from a fresh clone, beside other builds too | 761 | the tests' build, 273 s, and the tests, 487 s |
| c7bf1bab, with only the dependencies built | 604 | 122 s and 480 s. One test failed, for a change to the harness |

## What is left

- When other programs keep every core busy, the steps run in the order of their priority, and the time is the sum again.
- On two cores, about 11,000 s of CPU from a fresh clone cannot take much under 100 minutes (reasoned).
