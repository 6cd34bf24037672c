# What the fixes of 0.4.0 cost together

Measured: 0.3.0 (ddc4e97) and 0ea21b4 ran alternately, three times each, on 32 otherwise idle cores of an AMD EPYC. Each input came from `gen`, and the figures are those of `sort --json`.

| job | 0.3.0 | 0ea21b4 |
| --- | --- | --- |
| 2 GB of random records on the stand-in, with 32 workers of 128 MiB and links of 10 MiB/s | 16.2, 16.4, 16.1 s | 24.4, 24.3, 24.5 s |
| its bill | $0.0153 | $0.0160 |
| 4 GB of local records | 5.1, 3.0, 3.4 s | 4.9, 3.2, 3.6 s |
| 1 GB of local CSV, by two columns | 1.3, 1.1, 1.3 s | 1.1, 1.1, 1.4 s |

The job on the stand-in takes 1.5 times as long. That fits [reading parts back](bugs/part-kept-damaged.md), which is one more pass over the links, but the fixes were not timed one by one.
Reading local input twice does not show here, where the files had just been written. From a cold disk it was not measured.
