# Deciding a job one stage at a time

Only the chosen designs were built. The comparisons on this page are arguments, unless they give a figure.

## The problem

At 11ae44f one plan was made from the input's size before anything was read, and it fixed every cell of every pass. That
made resuming simple, but ruled out three things:

- **Input of unknown size.** A gzip file does not say how many rows it holds, so the number of runs is not known.
- **Reacting to the data.** A sample can say that records compress when most do not.
- **Recovering from a misread.** It showed only in the last pass's proof, when the job could do nothing but fail.

Whatever replaced it had to keep one rule: a cell's bytes depend only on what was stored before it started. Two drivers
may race, and a dead driver's workers run on.

## Options

| option | why not |
| --- | --- |
| keep one plan, with margins for the unknown | ratios differ a hundredfold between files, so no margin is enough |
| decide in the driver's memory, and decide again on a resume | the second driver may know other facts, or have other limits, and would mix its cells with the first's |
| rewrite the job record with If-Match after each pass | every batch would contend for one object, which also holds the input's files |
| one record for each pass | a barrier after the first pass, which cost 42 s of 315 ([simulated](overlapping-passes.md)) |
| **a create-if-absent record for each batch, then one for each later pass** (3c4a990) | |

The job record fixes the splits and their batches. When a batch is sorted, a pure function turns its splits' facts into a
stage. The driver stores that before it starts any of its cells, and a driver that loses the race adopts the winner's.
A later pass needs only the stages before it and not their results, so its record is written while they still run.

A stage holds what changes a cell's bytes: sources, cells, blocks and codec. It also holds the workers' memory, since the
cells were cut to fit it. Span lengths are not stored, so the scheduler stays free.

The planner does not run again for each stage. The plan names the expected merges, and a stage follows it as far as the
facts allow. More runs widen a merge for as long as its cells keep half their size, and only then add a pass. A batch that
did not shrink is not compressed again. Searching anew would have needed the later batches' facts, and so the barrier.

**The price** is one PUT from the laptop between a batch's sort and its cuts: about 0.12 s (simulated). Large jobs hide it
behind other batches. At 10 GB it is 1.5% of the job.

## How the facts get to the driver

They come in the worker's reply and in its record. A worker can store a run and die before either, so they are also the
label of the run's object, which is written atomically with it. The driver reads a label only where it has no report.
A separate object for each split would have added 16,000 PUTs at 10 TB, and a moment in which the run exists without it.

Two things were wrong at first. A run that was replaced by a copy of another brought that one's label, so a label is now
tied to its object's name (4cb21df). And two workers could both replace a misread run, the later one after the stage had
been decided from the earlier (d5bf8dc).

## Spills

A split that outgrows memory is cut into runs at a size that the job record holds, so any worker cuts it at the same
places. All runs but the last get names of their own. The last is the cell's object, is stored after them, and its label
counts them. So "the cell exists" still means "the split is done", and a split with one run costs no more than before.
A list of runs in an object of its own would have cost every split a PUT.

A worker can store a spill and only then find that it misread the file. That spill stays beside the next worker's runs.
The cut step finds that they do not add up to the label, and asks for the split to be made again.

## The processor probe

The first pass's codec must be chosen before any stage has facts. By Lambda's rule a function of 128 MiB has a fourteenth
of a processor, and compressing would slow it. The stand-in, and other hosts of the protocol, give each worker a whole
core, and there compressing shortens the job. The function's settings do not say which it is.

| option | why not |
| --- | --- |
| an option, or a mark that the stand-in sets | the default would be wrong on one of them, and the product would know of the stand-in |
| let each worker choose by its own speed | a cell's bytes would depend on who made it |
| learn from the first batch | in a small job the first batch is the whole pass |
| **one invocation that computes for 0.3 s** (17fa8b2) | |

It runs only if the sample compresses, the largest worker has less than a processor by the rule, and a whole one would
change the codec. So a deployment of 2 GiB never waits for it. It is given 3 s, and if it fails the first plan stands
(0c38063). It measures the share of a processor and not its speed, and a cold start's own work makes that share look
somewhat larger.
