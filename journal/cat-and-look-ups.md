# `cat` and look-ups

`cat` of Parquet took 17 times as long as Polars, and a look-up 35 times. A profile showed why: one thread, every row decoded twice, and several allocations for each string and time.
A look-up read, checked and decoded its whole file, since the only checksum was the file's. In a table it checked nothing.

## Where finer checksums go

They may cost no write, and the manifest of 45,000 files may not grow much. Only the chosen option was built.

| option | verdict |
| --- | --- |
| Parquet's own CRC in each page's header | It covers neither that header, nor the indexes, nor the footer. A changed count, bound or type would print wrong rows, or leave some out. |
| a note in the footer's metadata | Notes pass into the next sort's files, and readers show them. |
| a list in the manifest | A CRC and a key for each MB of 10 TB is 700 MB. |
| the object's label | It holds 2 KB, is fixed when an upload opens, and is lost when a result is copied to a folder. |
| a file beside each part | A write for each file. |
| **a list between the indexes and the footer** | Eight bytes a page, and no request. CRCs can be joined, so the manifest's CRC of the file proves the list and the footer. A joined file's list is its pieces' lists, end to end. |

No first keys are stored. The statistics and the page index have each column's bounds. Encoded as a sort's keys and put end to end, they bound the whole key,
so one rule serves all types, directions, nulls and keys of several columns. It serves other writers' files too, and a table's old files, whose stored keys would be stale.

A table's rows still take the way of a sort's, which knows renamed and widened columns. That decoder takes only whole row groups, so the wanted rows are first copied into a small file in memory.

Older Parquet has no list. A result's is read whole, as before. A table's was read in part and unchecked, and is now read whole too: slower, but no damaged row is printed.

**Records and text are not done.** A plain file has no room for a list, so they have only the pieces of joined files, and a look-up downloads a file or a cell. What follows is reasoned, not built:

- zstd and gzip can hold the same list, in a skippable frame or an empty member. They need a frame for each MB, and joins need to make a tail for them.
- Plain files need no keys, as they can be bisected. A CRC for each 2 MB is 20 MB for 10 TB. That could lie in the manifest's index, which is written once and read by ranges.
  Those CRCs need no trust, since they must join to the file's. The cost is in carrying them from the mergers to the commit.

## Figures

Measured with `benches/cat.py` on 8 idle cores, both builds in turn. "Before" is the parent of the commit "Print on many threads, and read only the pages of a look-up", and "after" has [deltas](parquet-encodings.md) too.
Medians in milliseconds, with the ranges of three runs or nine keys. Inputs have 1 GB as CSV.

| case | all rows, before | after | one key, before | after | MB from S3, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `clicks-parquet` | 20,610 (20,509–21,334) | 930 (889–1,077) | 270 (253–317) | 19 (15–23) | 21.5 | 0.5 |
| `nested-parquet` | 18,200 (17,750–19,428) | 1,461 (1,427–1,725) | 280 (247–302) | 25 (19–30) | 21.2 | 1.2 |
| `wide-parquet` | 11,150 (10,943–11,306) | 1,870 (1,861–1,988) | 228 (218–248) | 37 (36–44) | 23.9 | 3.7 |
| `clicks-iceberg` | 25,121 (24,976–27,364) | 3,127 (2,678–3,611) | 153 (104–181) | 27 (22–31) | | |
| `clicks-csv` | 2,187 (1,974–2,448) | 690 (681–711) | 89 (78–120) | 46 (40–54) | 31.4 | 31.4 |
| `clicks-gzip` | 3,384 (3,361–3,514) | 963 (947–963) | 81 (73–102) | 63 (27–88) | 5.6 | 5.6 |

Decoding once and writing values straight to the buffer took the processor's time for `clicks-parquet` from about 20 s to 4. Threads gave the rest. The output of old and new had the same MD5 for clicks, wide and nested rows, CSV and a table.

## Wrong guesses

- **That a row group is a good share for a thread.** 120,000 wide rows make 180 MB of text, and a thread may be only 48 MiB ahead. So the threads waited, and Polars won with 1,260 ms. Wide groups are now divided by pages.
  That was timed only on a busy machine, for 0.5 GB and three turns each: 1.59 to 2.05 s before, 1.13 to 1.28 after, and 1.39 to 1.93 for Polars.
- **That fewer bytes from S3 are fewer seconds.** On a fast link with a round trip of 80 ms, a look-up fell only from 1,100 ms to 1,000, and for wide rows it rose from 1,150 to 1,450.
  A file of 1 MB went from 720 to 980, and is now read at once. About 700 ms pass for any look-up, in handshakes and the manifest, and each further connection needs its own handshake.
  The gain is on slow links and in large files: 21 MB take 8 s at 20 Mbit/s.
- **That a faster printer of floats gives the same digits.** It rounds a tie between two shortest decimals the other way. Such values go to the standard library, and a test compares both.

## What is left

- A local look-up takes 2.5 times as long as in an imported Polars. Of its 31 ms of processor time on a busy machine of 32 cores, `--version` takes 6, and `files --key`, which opens no part, takes 20.
  So two thirds go to loading the program, starting threads and reading the manifest. No function of the look-up itself has over 5%. Matching a library would take a module inside Python.
- A wide table's look-up passes 2 MB, as it reads 20,000 rows of each column. Pages would have to be cut by their bytes in all columns together.
- All rows of a table take 2.7 times Polars's time, as they are copied, converted and encoded first. Files that already have the table's columns could be printed directly.
