# Appending to a year of files

Each `append` listed all of INPUT from the laptop, and moved the whole list of taken files down and up. With 3,000 files a week, week 52 took four times as long as week 1.

## Options

| option | verdict |
| --- | --- |
| list only after the last taken name (reasoned, not built) | The only one whose bill is flat. It misses late files and changed ones. |
| volumes, and the laptop lists (reasoned, not built) | Saves the upload, but the laptop still reads every name twice. |
| volumes, and workers list as they do for a sort (ff0418e3) | The first worker lists until it is full, drops that, and probes for places to divide. |
| **the same, divided where the volumes end** | No listing is dropped, and none probes. Each worker takes about 33,000 names over 4 connections. |

A *volume* has up to 4,096 taken files and is written once. A worker reads those that can hold its names, refuses a changed file, and replies with the new ones.
The laptop reads only the volumes that are committed after it began, which is all that it needs to see a rival's files.
Several INPUTs are still divided as for a sort. A command that finds its own open batch lists from the laptop, since that job may be using all of `--workers`.

## Measured

`benches/append.py --year 3000` adds weeks 50, 51 and 52 to a new table, and to one that has the earlier weeks. Each file has one row, so the listing is most of the bill.

| | the laptop's requests | its bytes of taken files | all listings | cents | seconds |
| --- | --- | --- | --- | --- | --- |
| week 1, before | 10 | 0.25 MB | 8 | 0.30, 0.26, 0.30 | 13, 10, 13 |
| weeks 50 to 52, before | 182 to 189 | 19 to 20 MB | 186, 184, 179 | 0.40, 0.36, 0.35 | 54, 50, 50 |
| divided as in ff0418e3 | 6 | 0.26 MB | 945, 941, 946 | 1.87, 1.31, 1.95 | 36, 26, 33 |
| **divided by volumes** | 6 | 0.26 MB | 527, 858, 695 | 0.96, 1.43, 1.43 | 37, 51, 61 |

The seconds say little. The first two rows are a release build, and the others debug builds. The first three ran alternately, with three to eight times as much work as cores.
The last ran later with up to ten times, when its week 1 took 15, 20 and 29 s. Its starved workers drew spare attempts: 8 and 14 for 5 stretches in weeks 50 and 51, at about 65 listings each.
One attempt each would make 330 (extrapolated). In an earlier run of ff0418e3, week 52 took 1.09 to 1.28 times as long as week 1, against 5 to 5.8 times before.

Release builds then took turns three times, on 32 idle cores:

| commit | week 1, s | week 52, s | week 1, cents | week 52, cents |
| --- | --- | --- | --- | --- |
| 2775356d, before | 7.6, 7.5, 7.4 | 40.7, 40.6, 42.0 | 0.23 | 0.32 |
| 166f9bc0 | 7.7, 8.1, 8.2 | 9.2, 9.3, 9.3 | 0.23 to 0.24 | 0.42 |

So week 52 is 4.4 times as fast, for a tenth of a cent more, and week 1 is half a second slower. A week of 10 TB costs several dollars.
On tiny files, week 52 takes 1.15 times as long as the first and costs 1.8 times as much, which misses the aim of 1.1.

## What failed

A test of ff0418e3 once failed, and the cause was never found. It did not come back in 24 more runs of the test of volumes.
That trial also kept files that a table had been made to forget during a run, and started listers beside a running job.

A tester (a model) then found two wrong answers, both after a change by hand. A list or a volume that held another's sound bytes had rows doubled, so each is now checked against the hash in its name.
And if a winner's version was deleted, the loser made the same batch again, found it marked as lost, and said that nothing was new. Such a batch now gets the next id.

I took it that no table had been released, and let the list change its fields. But `append` was on main, so a list from before volumes is read too.
