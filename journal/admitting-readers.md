# Admitting sorters at the rate of the input's bucket

## The problem

Admission counted all reads against one rate: that of the 16 scratch buckets together. So for an input of small files 2,000 sorters started, where
one bucket's 5,500 reads a second keep 140 busy. At 2133117a, 1 TB in files of 2 MB cost $2.23, and $0.91 with no scratch buckets at all.

All figures are simulated, for one seed, with `--keys clickstream --kill 1% --slow 1%`.

## The options

| option | outcome |
| --- | --- |
| the planner fixes the number of sorters | reasoned, not built. It assumes the rate, which a bucket with many partitions exceeds |
| learn the bucket's rate and a sorter's, and divide | built, and not committed. It oscillated |
| **a window of sorters, moved by the share of refusals** | 39a2f331 |

The second multiplied the mean rate in 24 records by the number of sorters. But a sorter reads in a burst when it starts, and not at all while it uploads its
last run, and sorters that start together do both together. The estimate was off by a factor of three either way. The share of refusals needs no such product.

Three more guesses were wrong:

- **That the window should fall by all of the slowdown.** Refused workers back off and leave the bucket idle, so they overstate the overload. It falls by the root.
- **That refusals are random if fewer sorters are no faster.** A rival that arrives meanwhile looks the same, and the window then grew without limit. Now the share must stay level for three rounds.
- **That spans should always suit the window.** On a fast bucket the first, small window gave spans that outlasted the pass. They suit it only after a refusal.

## What it gains

"With both" also has [the divided survey](listing-many-files.md), and the planner's changes of the same day. It is "Divide the survey of a large input among workers".

| input | 2133117a | with both |
| --- | --- | --- |
| 1 TB in files of 2 MB | 136.5 s, $2.23 | 126.0 s, $1.12 |
| the same, `--reads-per-second 55000` | 47.4 s, $1.16 | 45.0 s, $1.13 |
| the same, `--rival-reads 4000 --rival-on 30s --rival-off 30s` | 186.0 s, $2.88 | **227.2 s**, $1.24 |
| 200 GB in files of 2 MB, `--reads-per-second 700`; one worker lists it | 193.9 s, $1.36 | 182.4 s, $0.41 |
| 10 TB in files of 10 MB | 340.3 s, $8.08 | **358.2 s**, $5.87 |

The dollars are the window's gain, since a survey costs a few cents. Two rows are slower. Waiting sorters take up a rival's reads the moment that it leaves, and a window needs
several rounds.

## A flaw of the model

Noisy rounds were blamed for the row with files of 10 MB, wrongly. Sorters had shrunk to 640 MiB, and three such files no longer fitted their buffers. The simulator then opened all of a split's files
at its start, so the bucket was overloaded and idle by turns. The real worker opens each when it has the memory. With the model mended (f22c374a), the same window and plan take 300 s for 360. That is no gain of the product.
