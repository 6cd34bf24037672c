# Parquet in batches, wide files, and even cells

**Problem.** Sorting Parquet of 55 columns had become a tenth slower, and reading took 16 ns a value. A file of 700 columns did not fit a worker of 2 GiB.
A last pass often had one cell more than there were workers.

| change | why | by itself |
| --- | --- | --- |
| **A column gives a batch of places,** in its dictionary or its own buffer, and rows are written where they stay | a value was copied three times | the reader's share of a profile of 55 columns fell from 12% to 6%, but that of `memcpy` rose from 6% to 9% |
| **The copy of any size is never inlined** | LLVM had merged each copy of a fixed block with it, into one call to `memcpy`. That held for tokens, datums and sheets alike | not timed apart |
| **Blocks of rows are larger:** the root of 4 kB times what a worker reads of a source, up to 256 kB | waking a thread for each block of 30 kB was thought to be the 6% that the scheduler took | none that a profile under load shows |
| **The last pass keeps its planned number of cells,** if they stay within a third of their planned size | rows that were a little over their estimate made nine cells for eight workers | not timed apart. A local conversion keeps 6.2 of 8 cores busy, where it kept 5.6 |

    benches/tables.py wide-parquet clicks-parquet narrow-parquet --cores 8 --memory-gb 8 --gigabytes 1 --seed 8812 --engines skysort

These are CPU seconds. The commits ran in turn on an otherwise idle machine, four cases at once.

| | 73652c9e | 435698ff |
| --- | --- | --- |
| 55 columns | 9.8, 9.1, 10.1 | 7.9, 8.9, 9.2 |
| clicks | 11.3, 10.5, 11.3 | 9.7, 9.8, 10.9 |
| two integers | 29.9, 27.9, 31.4 | 26.5, 26.3, 29.0 |

So the loss is made good, though its cause was never isolated. Twice the speed of the best engine is far off.

## What limits it

The profile of clicks is flat. zstd has 22%, the kernel 25%, keys 5%, the rows' checksums 5%, and sorting and merging 9%. Cores are idle for a fifth of the time, mostly while a pass
waits for its slowest worker. Starting, cutting and committing take 0.11 s of 1.3.

- **Short rows: reasoned, not built.** For two integers, making keys takes 11%, sorting 6% and the two merges 15%. Integer keys and a radix sort could remove perhaps two thirds of that.
  Twice DuckDB's speed needs well over half of the whole to go, and so a second path, by column, with a checksum that is not of rows.
- **A sparser search in zstd** was tried on pages outside the product. A step of 8 took a third off the time of ids and small numbers, but made them 25 to 29% larger.
- **Runs in memory** would save most of the kernel's share. They need a second path too, since workers are processes.

## 700 columns

| option | verdict |
| --- | --- |
| more of the worker for the decoder | reasoned, not built. pyarrow's pages and dictionaries for 700 columns take 1.8 GB, so all of it would not do |
| **slabs** | one column at a time decodes its share of the memory, and lets go of its page and dictionary |

Slabs are used only once the pages have failed to fit, and give the same rows. Under 128 kB a column, the file gets a larger worker as before.

One row group of 250,000 rows of 700 doubles, 1.5 GB from pyarrow, asked for 8,768 MiB. It now sorts in 2 GiB with 32 CPU seconds, and in 12 GiB, with no slabs, with 23. Each ran once, under a load of 150.
