# The baseline

The tag `baseline`, `91dd623`, is the first commit that does the whole job. Later versions are measured against it in
`docs/internals/performance.md`. `sort-merge-merge.md` says why this design was chosen.

## Its times

10 GB through the stand-in, on 32 workers of 128 MiB with links of 10 MiB/s, on 32 cores of an AMD EPYC. Each figure is
one run, on fresh data. Every result was verified against its input, and no worker went over its cap. The baseline has
no benchmark script, so a later one ran it: `benches/measured.py --binary BASELINE 2-uniform …`.

| keys | 2 passes, seconds | requests | peak MiB | 3 passes, seconds | requests | peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| uniform | 75.1 | 12,959 | 94 | 111.1* | 7,542 | 82 |
| Zipf | 73.3 | 10,914 | 95 | 115.5* | 7,416 | 81 |
| one key with 30% | 72.3 | 10,700 | 94 | 118.7* | 8,535 | 83 |
| all equal | 70.4 | 2,802 | 93 | 105.2 | 6,751 | 80 |
| sorted | 71.6 | 2,815 | 95 | 105.2 | 6,796 | 80 |
| reversed | 70.6 | 2,815 | 95 | 105.1 | 6,768 | 80 |
| the links' floor | 59.6 | | | 89.4 | | |

\* These three ran together with a fourth benchmark, while other tenants took much of the host's
processor time. They probably overstate the baseline's time: `docs/internals/performance.md` has quieter runs of the first.

## The bottleneck

It is the link, as designed: workers used about 6 CPU seconds a GB in each pass, which is 6% of 32 cores. What lay
above the floor was idle links, and the timeline of a two-pass run with no faults showed where:

    step    invocations  start first/median/last  end first/median/last
    sort    46           0.1 / 0.1 / 34.0         33.9 / 34.0 / 42.5
    cut      1           34.0                     35.1
    merge   41           35.1 / 42.4 / 70.8       68.1 / 71.9 / 75.0

When the first sorters ended, the scheduler took 14 others for stragglers and copied their last cells, though they
were within moments of finishing. The copies held their slots for 8 s, so half the mergers started that much later.
`f91e295` made the scheduler judge workers on evidence. The next measurement, at `3a3211c`, had exactly 32 invocations in
each pass, and took 69.8 s in two passes and 95.6 s in three.

## A trap in measuring

The first local sort on a new virtual machine took 11.5 s and 15 CPU seconds a GB; the one after it took 5.9 s. Once
the machine's memory had been written before the benchmark, the first took 3.7 s. All later figures are taken so.
