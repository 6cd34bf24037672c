# What a duplicate may take

## The problem

Duplicates fed on the slowness that they were meant to pass: [on slow links](bugs/a-slow-link-passed-for-stalls.md), [at a slow server](bugs/second-completion-starves-the-first.md) and [after one silence](bugs/refused-record-brings-backups.md).

## The rule

A hedge takes a token before it starts, and a win returns only what its request took. A win by luck is no evidence of stalls. A try that shares its server with the first may run for only a part of the first's time.
The peak rate of reads, the refund beyond the price, the copies of joiners and the backups after one silence are deleted.

## Figures

With the first version of the rule for slow links, and the levers for the passes' tails, 2,000 live workers took 141 s for 221, and 23 tasks and replies told of stalls for 6,230 (measured, once).

These are simulated. Seeds count from 1101, or from 1 in the small jobs. The jobs of 1 TB have 200 workers, and they and 10 TB have 1% killed and 1% slow.

| seconds | c7448cdb | the rule |
| --- | --- | --- |
| 10 TB of clicks | 166.5, 164.7, 164.1 | **169.5, 168.8, 169.1** |
| 1 TB, `--stall 10%` | 290, 289 | 291, 282 |
| 1 TB, `--vanish 20%` | 243, 246 | 250, 244 |
| 1 TB of clicks, `--servers 247` | 200, 221 | 200, 220 |
| the same with `--server-rate 500MB` | 236, 301 | 224, 313 |
| 150 MB on links of 256 KiB/s, 20% hang for 30 s; mean of six | 167 | 166 |
| 50 MB on such links, 4% of names busy; mean of six | 98 | 100 |

**The first row is 4 s slower, and the cause was not found.** The new build has other changes too. In the two runs that were traced, one to three last mergers of 1,750 ended 3 to 6 s after the rest.

## What was tried

These were switches in a working tree, and are in no commit.

| try, simulated | result |
| --- | --- |
| No reopened download ever counts as a stall | 1 TB under `--stall 10%` took 314 to 321 s and cost 9% more. So only those on a slow link are left out. |
| It hastens later tries, but is not passed on | 297 s |
| A large completion's second try waits for no price, since its time is bounded | 10 TB took 166.2 and 168.8 s, and uneven servers up to 4% longer. Not kept. |

I expected to delete the rumour of stalls. The first row shows that it earns its place on fast links, and that its evidence was what was wrong.
Real jobs of 48 and 64 workers did not show the storm on slow links at all, with the old build.

## What is left

- A reopened download, a backup and a theft take no token. One bucket for the whole scheduler was not built.
- A worker's only file, a part under 5 MiB and every read stay on a slow server, unless a large completion is what is slow.
- `gen` can still have two workers with two tries each at one file.
- An unconditional write that hangs waits for its time limit, since a late first try could land on a newer object.
