# The size of a worker

## The problem

Workers were $3.59 of the $5.53 that 10 TB of clicks cost. Lambda sells a processor with each 1,769 MiB, so a worker that takes *c* processor seconds
for a GB on its link needs 139 × *c* MiB, and the planner adds a ninth. The aim was 512 MiB in every pass, or $2.60. **It came to 576, 768 and 576 MiB, and $3.00 to $3.10** (simulated), which misses it.
At 100 TB memory set the size of the last mergers instead.

## Where the time went

`perf record -e cpu-clock` on `worker-768-packed`, over TLS, in processor seconds for a GB of records. The machine was an Emerald Rapids under a load of 65,
with no counters of cycles or instructions. So only large differences count. Before and after ran side by side, but for the last pass.

| first pass | 33f789ab | ff67a798 | near the floor? |
| --- | --- | --- | --- |
| packing, and copying into pages | 2.1 | 1.3 | about 70 instructions for each of four phrases, and 30 for each 16 columns |
| sorting chunks | 0.5 | 0.4 | four counting passes, for keys in hexadecimal |
| merging chunks into blocks | 0.6 | 0.5 | 22 instructions at each of eight levels |
| each record's CRC, and the input's | 0.3 | 0.3 | the library's carry-less multiplications |
| `memmove` | 0.4 | 0.3 | |
| AES-GCM | 0.2 | 0.2 | yes |
| the kernel | 0.4 | 0.4 | its copies are a quarter of this |
| rustls, hyper, tokio, `malloc` and the rest; no function above 0.04 | 0.6 | 0.6 | |

A plain merge takes 2.9: `memmove` 0.7, the kernel 0.7, the merge 0.4, AES 0.3, `malloc` 0.15, and 0.6 in functions of under 0.02 each. Counted from the code, a byte
passes through memory that is out of the cache seven times. The floor is AES, the kernel's copies and the merge, or about 0.9.

## The kernels

Each was tried alone, on 100 to 400 MB of clicks in one thread of that machine. The figures are of the committed old and new code, and vary by a fifth.

| change | before | after |
| --- | --- | --- |
| packing: batches of 64 records, no branch on the data, vectors for digits and constants, scratch that needs no checks of bounds | 2.0 | 0.9 to 1.0 |
| unpacking, likewise; and completing keys as one vector | 1.1 | 0.6 |
| sorting: counting passes over words, and four of them if two would leave many ties | 0.4 | 0.25 |
| merging into blocks: copies of a fixed size, and no walk of the tree for a repeated key | 0.7 | 0.4 |

The other kinds of `cargo bench -p skysort-core --bench codecs` pack 1.2 to 1.9 times as fast, and no ratio fell. Plain records and rows of CSV sort as before, and merge within 0.05 s a GB of that, or 0.1 slower in one run of sorted input.

**The wrong guess was that mispredictions were all of it.** The first packer without branches was hardly faster. LLVM had turned two selections back into branches, a search
took 100 instructions, and half of those for columns checked bounds. On a core whose other thread is busy, instructions are what counts. So the search now names one candidate by a minimum, compares it once, and finds the longest
phrase within what agreed in a table.

These were tried and never committed, so they have no figures: compiling for AVX2 made no difference; inline assembly for the tree gained too little to be worth `unsafe`;
merging into a buffer and then making the block was slower; and a search with one hash fewer lost ratio on clicks.

## Real workers

`benches/measured.py worker-768-packed worker-640-uniform --gigabytes 4`, old and new side by side, three times, on an idle Zen 3. Every result was checked.

| processor seconds a GB | first pass | middle | last |
| --- | --- | --- | --- |
| clicks, 33f789ab | 4.46, 4.25, 4.12 | 1.32, 1.45, 1.35 | 3.37, 3.16, 3.16 |
| clicks, with the kernels of 47c3d9a3 | 3.80, 3.69, 3.44 | 1.12, 1.19, 1.13 | 3.04, 3.08, 2.91 |
| random, 33f789ab | 3.35, 3.44, 3.21 | 2.64, 2.92, 2.75 | 3.10, 3.15, 3.29 |
| random, with them | 3.17, 3.23, 3.02 | 2.71, 3.06, 2.69 | 3.11, 3.20, 3.23 |

So the passes of clicks take 0.85, 0.84 and 0.93 of what they did, and the model was scaled by that. Random records keep their constants. **That is far less than the kernels promised.**
An idle core had lost less to the old code, and moving the bytes is over half of each pass there. The benchmark's runs are also small, so fewer of its keys repeat than at 10 TB.

## Moving the bytes

The commit "Try ways to spend less on moving bytes" has a switch for each, and the next takes them out. Workers of 512 MiB on the same Zen 3, with 1.3 GB, twenty at once. Medians of three:

| | clicks | random |
| --- | --- | --- |
| no change | 3.74, 1.30, 3.12 | 3.40, 3.19, 3.32 |
| thin link-time optimization | 3.72, 1.28, 3.15 | 3.34, 3.16, 3.28 |
| the thread for I/O sleeps 1 ms before it waits | 3.75, 1.32, 3.35 | 3.35, 3.12, 3.34 |
| the allocator gives no memory back | 3.76, 1.30, 3.35 | 3.42, 3.26, 3.40 |
| read buffers four times as large | a worker failed each time | 3.37, 3.18, 3.33 |
| `SCHED_BATCH` | 3.68, 1.28, 3.23 | 3.36, 3.15, 3.38 |
| all threads on one processor | 3.60, 1.22, 3.07 | 3.20, 2.98, 3.16 |
| the last two together | 3.54, 1.27, 2.99 | 3.18, 2.93, 3.11 |

The guess was that wake-ups and calls between crates were the rest. Only pinning gains, by about 5%, which would take random sorters from 576 to 512 MiB. It is not kept, since workers
on one machine would be pinned onto each other, and nothing shows yet what it does on Lambda.

A record layer of our own, beneath rustls's handshake, would decrypt in hyper's buffer. By the profile it saves 0.3 to 0.4 s a GB in a plain pass, and is the largest lever left. Reasoned, not built.

## More sizes

A worker pays for what it has beyond its need, and sizes were a quarter apart. Simulated with faults, the new constants and streamed pieces, on seeds 2 and 3.
These runs, and those of the next section, had `LADDER_MIB` and the constants set from the environment, in a build that was never committed:

| sizes offered | sizes chosen | seconds | dollars |
| --- | --- | --- | --- |
| as before | 640, 768, 512 | 167.8, 167.2 | 4.61, 4.59 |
| **with 576** | 576, 768, 512 | 166.2, 167.3 | 4.49, 4.49 |
| with 448 | 640, 768, 448 | 172.5, 173.0 | 4.50, 4.50 |
| with both | 576, 768, 448 | 171.7, 170.0 | 4.35, 4.36 |
| every 64 MiB from 256 | 576, 704, 448 | 174.0, 170.4 | 4.37, 4.34 |

The guess was that every finer size would be free. But with 448 MiB the last pass ends later, since a repair makes its first cell at the speed of its processor.
Once short repairs had the largest worker, both sizes together still took 165.4 and 168.7 s, against 164.2 and 165.8 without them. Seconds come first, so 448 was taken out again.

896 MiB is for the last mergers of 100 TB. A worker that runs out of memory is followed by one a fifth larger, so finer sizes cost no more tries.

## Holding cells packed

OUTPUT takes 3,500 writes a second, so at 100 TB a write must carry about 300 MB, and a merger holds two. A merger that is two cells ahead of its uploads now unpacks a cell only for its checksums,
keeps it packed, and unpacks it again as it is sent. A retry is served from the same pages. Cells are still planned to fit plain, and one that does not shrink goes back to plain after a page. So no input can run a worker out of memory this way.

A real merger of 128 MiB on a link of 8 MiB/s made three files of 134 MB in 8 sends of up to 116 MB, where it had needed 15 or 16 of up to 33 MB. Both took 99 s, and its peak rose from 116 to 120 MiB (measured, three seeds).
With a quarter of its writes refused it took 106 s. `verify --input` passed each time.

Unpacking twice takes 0.6 s a GB (the switch `+hold` above: 3.88, 3.71 and 3.72, against 3.14, 3.05 and 3.12). Simulated with faults, before that was measured and so with 0.45, and with sizes every 64 MiB:

| clicks | plain | packed when ahead |
| --- | --- | --- |
| 100 TB, on 10,000 workers and 256 buckets; one seed | 360 s, $61.13, last mergers of 1,280 MiB | **351 s, $50.95**, 896 MiB |
| 10 TB; three seeds | 168.8, 174.0, 170.4 s; $4.35 | 174.4, 174.1, 172.2 s; $4.36 |

The guess was that being ahead shows time to spare, so that no plan need decide. But a merger that is sized to its processor spends its whole lead that way, and saves no write. So the plan allows it only where the size has the time.

## Together

At 6d901371, which also has streamed pieces and a better scheduler. Simulated with faults:

| 10 TB | sizes | seconds | dollars | of them for workers |
| --- | --- | --- | --- | --- |
| clicks, seeds 2 and 3 | 576, 768, 576 | 161.9, 164.2 | 4.78, 4.69 | 3.10, 3.00 |
| the same with the old constants and sizes, a few commits earlier | 640, 768, 512 | 164.2, 165.8 | 4.60, 4.61 | 3.01, 3.02 |
| random, seed 2 | 576, 512, 512 | 219.1 | 5.80 | 3.55 |

So the planner spent the gain on two seconds. It takes last mergers of 576 MiB, where 512 would keep up, and smaller pieces. The likely reason is that they may then hold pieces packed, and the forecast
expects fewer writes of that. The simulator shows no fewer. That has not been looked into, and is worth about $0.20.

## Not done

Plain records are still held twice, in sorters and in mergers. Freeing pages as they upload leaves nothing to serve a retry from, so each refused write would cost the whole run again. Reasoned, not built.
A merge's blocks have their plain size even while they are packed, which wastes two thirds of them: that matters for the 880 streams of a year's job.
