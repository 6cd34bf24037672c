# A middle pass that does not recompress

## The problem

A merge from zstd to zstd took 5.7 CPU seconds a GB, and kept its link 22% busy on a worker of 640 MiB (measured,
`worker-640-zstd`). Lambda sells processor time only with memory, so 10 TB of clicks ran on workers of 2 GiB and cost more than
random records did, though they moved a quarter fewer bytes. Sorters also held their runs plain.

A merge looks only at keys. Two designs let it leave the rest closed, and both were built far enough to sort (32fd29d).

- **Packed records** (3248c6a). A model is learnt from the survey's sample. Each record is coded by itself, and its key stays plain.
- **Closed blocks** (dropped in 59c95aa). Runs are zstd blocks. The middle pass orders whole blocks by their first keys, and the last pass
  expands them and merges the records of every run.

## The comparison

`cargo bench -p skysort-core --bench codecs` at 32fd29d: 256 MB in 8 runs, without transfers. Every result is compared with a plain sort.
Measured on Zen 5 under a load of 80, so times vary by a third between runs. The packer was designed on clicks; the other kinds were
written after it, and nothing was tuned on them.

How many times smaller the stored records are:

| data | LZ4 | zstd | packed | packed, in a sorter | closed, 16 kB | closed, 4 kB |
| --- | --- | --- | --- | --- | --- | --- |
| clicks | 1.84 | 3.38 | **3.58** | 2.95 | 3.26 | 2.92 |
| orders: padded text | 2.84 | 4.54 | **5.62** | 4.66 | 4.13 | 3.55 |
| sensors: a C structure | 2.44 | 3.66 | **4.32** | 2.99 | 3.62 | 3.41 |
| logs: unaligned text | 5.39 | 7.99 | **8.41** | 5.70 | 6.99 | 5.17 |
| lines of CSV | 2.07 | **3.46** | 3.13 | 2.67 | 3.25 | 2.76 |
| clicks whose ids and one event change after the sample | 1.84 | **3.25** | 2.48 | 2.16 | 3.14 | 2.81 |
| clicks that turn random after the sample | 1.00 | 1.00 | 1.08 | 1.06 | 1.07 | 1.07 |
| random | 1.00 | 1.00 | 1.00 | 0.99 | 1.00 | 1.00 |

CPU seconds a GB in the first, middle and last pass:

| data | plain | zstd | packed | closed, 16 kB | closed, 4 kB, 4,000 runs |
| --- | --- | --- | --- | --- | --- |
| clicks | 0.6, 0.3, 0.2 | 3.7, 3.8, 1.0 | 2.8, 0.4, 0.7 | 3.0, 0.1, 1.0 | 3.5, 0.3, 4.1 |
| orders | 0.9, 0.3, 0.2 | 3.3, 3.5, 1.2 | 2.9, 0.3, 0.9 | 4.0, 0.1, 1.5 | 3.7, 0.2, 3.6 |
| sensors | 0.7, 0.4, 0.3 | 3.3, 3.6, 1.1 | 1.8, 0.6, 0.8 | 3.5, 0.1, 1.5 | 3.9, 0.2, 5.2 |
| logs | 1.0, 0.4, 0.3 | 2.3, 2.4, 0.8 | 2.9, 0.4, 0.7 | 2.8, 0.0, 1.0 | 3.6, 0.3, 3.3 |
| lines of CSV | 1.0, 0.4, 0.3 | 4.2, 4.0, 1.1 | 5.5, 0.5, 1.3 | 4.6, 0.1, 1.6 | 4.6, 0.3, 3.9 |
| drifting clicks | 0.8, 0.3, 0.2 | 3.2, 3.5, 1.1 | 4.8, 0.5, 0.9 | 3.6, 0.1, 1.1 | 3.7, 0.2, 3.7 |
| clicks that turn random | 0.5, 0.3, 0.2 | 0.6, 0.3, 0.2 | 7.1, 0.6, 0.4 | 2.6, 0.2, 0.4 | 1.4, 0.4, 2.6 |

The lines of CSV stand for a table's rows. They were padded to 160 bytes, and their figures are against their size without that.

**Closed blocks lose in the last pass.** With 8 runs they look good, but that pass merges every run of the job. With 4,000 it took 3 to 5 s
a GB, part of which is the small blocks and page faults of this prototype. A cut had 0.94 blocks of each run open, and had to read
the 1.4 before it to find them. For the 14,000 runs of 10 TB and blocks of 16 kB, that is 210 MB held by each merger and 6% more read
(calculated), and more if runs have different keys. Blocks of 4 kB cure that and lose a tenth to a quarter of the ratio. Sorters
would also still hold their runs plain, unless they compressed twice.

So packed records won. The wrong guess was that they would trade ratio for speed: on fixed-width data they beat zstd. The prototype
that suggested them packed its keys too. Plain keys alone give only the 2.95 above. The rest comes from leaving out what a key shares with the
one before it in a block, which a merge undoes and redoes without looking into a code.

## What stays

zstd and LZ4 stay, and the planner chooses by the sample. Packing is for fixed-width records of 48 to 255 bytes: a record that does not
shrink grows by two bytes, which the budgets absorb only from that size, and sizes and offsets are one byte. Random records never
reach the learner, since zstd shows that they do not compress.

Tables are not packed. By the row above they would save about 2 of 9 s a GB and lose a tenth of the ratio, so it is worth trying, with a model
for each field. Reasoned, not built.

## The kernel

Pack 0.9 and unpack 0.45 s a GB on clicks in the cache, where zstd compresses at 2.0 (measured together). Learning takes 17 to 39 ms.

| tried | effect, measured |
| --- | --- |
| comparing phrases as bytes, for LLVM to vectorize | 0.99 s to pack; it shuffled each window together from words. As four words, 0.93 |
| unrolling the loop over columns four times (never committed) | none |
| columns in groups of seven neighbours | none on clicks; 1.99 to 1.79 on drifting clicks. Kept |
| loading a code's last word without a branch (never committed) | none |
| prefetching three lines of each record as a chunk is taken out in order | the first pass from 2.3 to 1.7 s, and from 1.2 to 1.0 for plain records; means of three noisy runs |

Three of those five went after the columns, which have the most instructions. The time is in the mispredicted search for phrases, and
in the cache misses that it then cannot hide.

A sample is three blocks, so it shows three values of a clock's middle digits. Learnt as they are, nearly every record would need patches.
A column whose values in one third of the sample are in neither other is therefore given all hex digits, or all bytes.

The model is 11 kB as text. In 7,000 tasks that would take a laptop's link 30 s, so workers read it from the job's record.

## Data that drifts

A sorter learns whether a split fits only as it reads it, and its three lanes bring chunks out of order, so it cannot just end a run
when memory is full: that run would not be a stretch of the input, and the sort would not be stable.

Reading in windows that are sure to fit would take 3 to 6 times the requests, whether or not the data drifts (calculated). So a split is
read whole, with a tenth to spare, and one that overflows is read again and spills. That depends only on its records and the planned
memory, so every attempt makes the same objects.

The price is the worst case. Input that is nothing like any of its three sampled blocks is still sorted within memory, but its first pass takes up to 7 s a GB on
workers that were sized for 4, reads up to half as much again, and may need a wider merge or another pass. Nothing notices that and plans again.

## Real processes

One worker of 768 MiB in its part of 10 TB, with the same build (`worker-768-*`, 2 GB, measured on the busy machine):

| codec | CPU seconds a GB | the middle pass's seconds | its link busy |
| --- | --- | --- | --- |
| zstd | 5.3, 4.1, 2.2 | 26.4 | 0.30 |
| packed | 4.0, 1.2, 2.4 | 9.7 | 0.82 |

Four workers and three passes (`four-clickstream`), against fb35f82, every result verified. The machine's load was 100 to 190, and the links'
floor is 7 s a GB, so only the ratios mean anything. These include the other changes since that version.

| | seconds | GB-seconds | CPU seconds a GB |
| --- | --- | --- | --- |
| 2 GB, one after the other | 32.0 to 27.0 | 146 to 66 | 18.2 to 11.5 |
| 3 GB, side by side | 85.8 to 68.2 | 484 to 199 | 13.0 to 8.0 |
| 3 GB, side by side again | 97.9 to 54.2 | 518 to 151 | 13.1 to 7.0 |
| 3 GB of random records, side by side | 82.5 to 79.3 | 178 to 169 | 8.8 to 7.9 |

## One table of costs

The planner and the simulator each had their own, and tables' costs came from an idle Zen 5. With its cores' other threads busy, as a
shared host's are likely to be, Zen 5 gave the figures that Zen 3 had: 3.3, 3.5 and 3.2 s a GB for random records, and 5.9, 5.7 and 2.3 under zstd.
So those constants stay, and tables' were measured again in that state, with the benchmarks of the `tables` crate. They rose 1.5 to 2.5 times.

10 TB with faults, one seed, simulated; the same code under both models:

| | before | after |
| --- | --- | --- |
| clicks | 175.5 s, $4.73 | 177.0 s, $4.80 |
| clicks, one bucket | 222.8 s, $4.18 | 216.9 s, $4.55 |
| gzip JSON Lines | 103.1 s, $6.10 | 99.5 s, $6.46 |
| Parquet | 137.7 s, $8.99 | 144.7 s, $9.20 |
| CSV | 241.3 s, $12.83 | 240.0 s, $12.84 |
