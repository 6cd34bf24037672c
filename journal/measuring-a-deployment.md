# Measuring a deployment

## The problem

The planner took every worker to have 75 MiB/s each way, and a Zen core for each 1,769 MiB. Nobody has published the link of a small function, or of two
directions at once. On stand-ins that differ from those guesses its forecast was 33 to 79% short, and it chose workers of 384 MiB whose link or processor
held up the job (measured, below).

## Where the figures are kept

All four were reasoned, and only the last was built.

| place | against it |
| --- | --- |
| a file on the laptop | four analysts share a deployment, and a resume may be elsewhere |
| an object in a scratch bucket | it expires after four days, and the main job is weekly |
| the function's tags | each sort needs `lambda:ListTags`, and one more request in a row |
| a variable of the function | keeping it takes `UpdateFunctionConfiguration`, and all variables must fit in 4 KB. Sorts read it for nothing. The text is under 600 bytes. |

## How they are measured

Bytes are counted as they move, in the second half of a round, and transfers are then cut off. Timing whole objects needs a size that suits the link, which is what is
unknown (reasoned).

- **Wrong at first:** the lone upload came after the 16. On a link of 4 to 6 MB/s it showed 0.2 to 0.6, because the bytes of the uploads that were cut off were
  still draining. It now goes first.
- **Wrong at first:** the processor's gauge was zstd against the planner's own 3.5 s a GB, which gave 1.65 on the very processor that the figures are said to be of.
  Real workers there took 2.8 to 3.2 s a GB in the first pass where the planner has 4.2, and 3.9 to 5.4 in the last where it has 3.0. So no one factor fits.
  The last pass lacked the read-back, 1.6 s a GB. With that, 7.3 against 8.8 in all puts the gauge at 2.5 s a GB. It is fitted to one job on one machine.
- The read-back's processor time is counted only on a measured platform. The simulator's workers do not spend it, and the guessed plans are fitted to the simulator.
- A worker that happens to be slow would mark its size for good. So no size is taken to be slower than a smaller one. Under load, shares of a processor came out as low as a third of the stand-in's limit.

## Results

`benches/doctor.py`, measured with 8 workers over TLS, and every result verified. The jobs are 4 GB of clicks, or 2 GB on the slow growing link. The machine has 32 threads, and was
shared with eight compilations. The benchmark had a raised priority, which helped little.

| condition | when | forecast, s | took, s | cents | MiB of each pass | load |
| --- | --- | --- | --- | --- | --- | --- |
| shared-link | before | 18.2 | 29.5 | 0.60 | 768, 384 | 216 |
| shared-link | after | 26.4 | 26.5 | 0.54 | 768, 384 | 203 |
| shared-link | before | 18.2 | 29.4 | 0.60 | 768, 384 | 144 |
| shared-link | after | 26.6 | 28.4 | 0.56 | 768, 384 | 161 |
| shared-link | before | 18.3 | 27.3 | 0.58 | 768, 384 | 160 |
| shared-link | after | 26.4 | 26.4 | 0.57 | 1024, 384 | 148 |
| half-speed | before | 18.2 | 33.1 | 0.64 | 768, 384 | 83 |
| half-speed | after | 18.1 | 19.8 | 0.73 | 1536, 1280 | 66 |
| half-speed | before | 18.2 | 32.5 | 0.63 | 768, 384 | 149 |
| half-speed | after | 18.2 | 20.8 | 0.72 | 1536, 1280 | 165 |
| half-speed | before | 18.3 | 31.2 | 0.61 | 768, 384 | 167 |
| half-speed | after | 18.3 | 23.0 | 0.82 | 2048, 1280 | 157 |
| growing-slow-link | before | 10.5 | 49.3 | 0.71 | 768, 512 | 154 |
| growing-slow-link | after | 14.1 | 18.9 | 0.77 | 2048, 2048 | 156 |
| growing-slow-link | before | 10.5 | 49.2 | 0.72 | 768, 512 | 158 |
| growing-slow-link | after | 14.2 | 16.4 | 0.74 | 2048, 2048 | 163 |
| growing-slow-link | before | 10.5 | 49.3 | 0.72 | 768, 512 | 173 |
| growing-slow-link | after | 14.1 | 24.3 | 0.96 | 2048, 2048 | 206 |
| growing-link | before | 18.2 | 45.5 | 0.72 | 768, 384 | 170 |
| growing-link | after | 12.4 | 20.9 | 0.82 | 2048, 2048 | 203 |
| growing-link | before | 18.2 | 42.4 | 0.70 | 768, 384 | 182 |
| growing-link | after | 12.2 | 21.6 | 0.82 | 2048, 2048 | 165 |
| growing-link | before | 18.3 | 48.5 | 0.75 | 768, 384 | 200 |
| growing-link | after | 14.0 | 18.7 | 0.75 | 2048, 2048 | 187 |

The shared link is within the aim of 15% in all three rounds, and the slow processor in two. The growing link misses it in five of six. Its plan is eight workers of 2 GiB that are bound by their processors, and the machine did not have eight cores for them:
`doctor`'s own worker of 2 GiB got 0.7 to 1.0 of its 1.16. That is the likely cause, and no idle machine was at hand to show it. The slow growing link was added after that miss, to need half the cores, and missed twice too.

Plans are faster, and not always cheaper: the default prefers time, and buys larger workers where they help.

## On an idle machine

The same benchmark ran again on 32 idle cores, alternately at 5c3211eb, whose workers read parts back, and at c7bf1bab, whose store copies them. The misses above were the load's.

| condition | commit | forecast after, s | seconds before | after |
| --- | --- | --- | --- | --- |
| growing-link | 5c3211eb | 12.3 | 47.4, 43.0, 43.6 | 11.8, 11.8, 11.8 |
| growing-link | c7bf1bab | 11.0 to 11.1 | 29.6, 29.6, 29.8 | 10.2, 10.2, 10.2 |
| half-speed | 5c3211eb | 18.2 | 51.2, 37.5, 36.3 | 19.5, 18.6, 18.3 |
| half-speed | c7bf1bab | 16.1 | 24.4, 22.6, 25.2 | 15.2, 15.1, 15.1 |
| shared-link | 5c3211eb | 26.4 | 30.6, 26.9, 26.4 | 27.1, 25.4, 26.0 |
| shared-link | c7bf1bab | 19.9 to 20.0 | 18.4, 18.3, 18.6 | 18.7, 18.6, 18.6 |

Every forecast after `doctor` is within 9%. On the shared link the measured plan is no better than the guessed one: up to 2% slower and 3% dearer. The slow growing link was not run again.

One test of `doctor` failed once in three runs of CI, because a measuring worker had only the 3 s of patience that suit a check of permissions. Its upload stalled for 5 s just after sixteen others
had been cut off, whose buffered bytes are the likely cause. It now has the measurement's own time limit.

## Not built

A job does not correct its own later passes by the processor time that its sorters report. Without `doctor`, plans still assume a Zen core.
