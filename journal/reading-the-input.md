# Reading the input

## The problem

The first pass opened the next files about 16 MB ahead, and left those streams unread until their turn. On real machines they
stalled, or the store closed them as idle, and a pass over 6 MB files ran at a fifth of its link. A large file had one
connection, which may be slower than the link. And every piece of a shared file took a HEAD.

## Options

| option | requests for 10 TB in 1 GB files (arithmetic) | |
| --- | --- | --- |
| one stream a piece, as before | about 30,000, and as many HEADs | limited to one connection's speed |
| ranges read ahead into memory, in order | about a million, with 28 MB to read ahead into | three minutes of the bucket's reads |
| **three lanes a split, out of order** | about 70,000 | the sort must take chunks in any order |

Only the last was built. The sort orders each chunk by itself and merges them by offset, so it never needed them in order.
Small files need no lanes, since several fit in memory at once. Either way a stream is opened only when it has memory to read
into.

Measured on the stand-in, one run each, on a busy machine:

| case | floor | 11ae44f | now |
| --- | --- | --- | --- |
| 120 MB in 6 MB files, two links of 3 MiB/s: seconds to read it | 19.1 | 19.5 | 19.1 |
| the same: HEADs of the input | | 72 | 0, before the last change below |
| the same: seconds for `verify --input` | 38.1 | 39.1 | 38.5 |
| 60 MB, a link of 6 MiB/s, connections of 2 MiB/s: seconds to read it | 9.5; on one connection 28.6 | | 10.0 |

Loopback hides the stalls, so these show only that nothing was lost.

## Two wrong guesses

**That more overlap is always better.** The first version (45a608c) let the streams of several small splits share the link. All
of them then ended late, and uploads did not overlap downloads: 25 MB on 16 links of 512 KiB/s took 17.5 s, against 9.7 s on
11ae44f. Asking for a split only when the last has nearly arrived gave 11.6 s. (That build had other changes too.)

**That hanging up is free.** S3 gives a checksum only with a whole object, so a first piece can save its HEAD by asking for all of
the file and closing the connection. In the same job that moved 27.3 MB for 25. Now only a piece of 4 MiB or more does it.
