# Compressing intermediates

The figures here are of the first `clickstream`, which compressed too well. `codecs.md` supersedes them.

## The problem

A pass takes as long as a worker's link needs to carry its share, while the processor is mostly idle. Real records
often compress, so idle time could buy link time. But random records do not, and must not pay for the attempt.

## The options

- **Never compress** (`0ff4572`).
- **Compress blocks with LZ4 where that pays** (`3a3211c`). A block is kept compressed if that saves an eighth. After
  three blocks in a row that fail, the rest of the object is not tried.

The planner allows it only on slow links and in plans of three passes or more. In two passes each pass has plain
records on one side, the input or the output, and that side sets its time.

## What was measured

2 GB in three passes on 32 workers with links of 10 MiB/s, whose floor for plain records is 17.9 s:
`benches/measured.py 3-clickstream 3-uniform --gigabytes 2`. The two builds ran side by side, three times.

| data | build | seconds | workers' CPU seconds a GB | peak MiB |
| --- | --- | --- | --- | --- |
| clickstream | compressing | 15.6, 15.7, 16.2 | 15.0, 15.5, 14.4 | 76 |
| clickstream | plain | 22.4, 25.7, 22.7 | 18.6, 18.8, 18.1 | 43 |
| random | compressing | 22.2, 22.2, 22.5 | 18.9, 18.2, 19.1 | 43 |
| random | plain | 22.3, 22.2, 22.2 | 19.1, 18.3, 19.3 | 43 |

## The choice

Compression stays. It takes 31% off the clickstream's median, and the attempt costs nothing measurable on random bytes.
It cannot take much more: the first pass still reads plain records and the last still writes them, which is 11.9 s.

It was expected to cost processor time, and it saved some: fewer bytes go through sockets. Its price is memory, 33 MiB
more at the peak of a 128 MiB worker.
