# Rows of any size in the one shuffle

**Problem.** CSV, JSON Lines and Parquet had to go through the shuffle that fixed-width records use, without slowing
those by more than 3%. Five things assumed one size: the kernels' strides, tags that hold a key's first 12 bytes, the
stride of a stored cut, the size of a block, and the plan's belief that input bytes are record bytes. A sixth was
hidden: every cell was known to hold at least one record.

**Choice.** Between the first pass and the last, a record of a table is a *row*: six bytes of sizes, a key that compares
as bytes, and a payload. Only the first pass decodes and only the last encodes. The sections below are the places where
that was not enough.

## Long keys in the kernels

A tag with the first 12 bytes of a key is useless for URLs, and nearly so for `user_id,ts` with a hot user.

| option | outcome |
| --- | --- |
| compare whole keys when tags tie, as d5bf8dc did | a tie costs a full comparison at every level of the tree |
| start tags after the range's common prefix | not built: a merge's range has a long common prefix only in the last pass, and one hot user inside it brings the ties back |
| offset-value codes (chosen) | a shared prefix is read once for each record |

Measured with `cargo bench --bench kernels`, CPU seconds a GB, two runs of each side by side on a busy machine:

| kernel | d5bf8dc | c38c21c |
| --- | --- | --- |
| merge of 16, 32-byte keys | 0.242 to 0.244 | 0.204 to 0.205 |
| merge of 500, 32-byte keys | 0.520 to 0.530 | 0.375 to 0.379 |
| merge of 500, 10-byte keys | 0.253 to 0.256 | 0.265 to 0.266 |
| sort, 10-byte keys | 0.154 to 0.159 | 0.160 to 0.170 |

So the codes replaced the comparison of whole keys for long fixed-width keys as well, and there is one mechanism. Short
keys pay about 0.02 s a GB for the shared code, which is under 1% of a worker's pass.

## Cuts without keys

A stored cut had its key, in a row of fixed size, so that a worker could read just its own rows. In `lines` the key is
the line, which can have 2 MiB.

- *Rows as wide as the longest key.* One long key in 10 TB would make 100,000 rows of a megabyte each.
- *Truncated keys.* The order of (prefix, source, place) is not the order of the records, so the cuts of keys that agree
  in the prefix are not cuts.
- *Shortest separators*, as in a B-tree. They work, and would also shrink indexes. But a cut then need not be at a
  record, so any merged cell could be empty, and indexes and digests would need entries for nothing.
- *No key* (chosen). A cut is always just before the first record of a block. A merge has reached it when that record is
  next, which takes no comparison of keys. The price is that a span reads the block that its last cut names.

Indexes still hold whole first keys. Input whose keys are nearly all of a megabyte therefore has indexes as large as
itself. The stage planner narrows the first merge when it sees large indexes, which carries such input to a few times a
worker's memory, and no further. Separators are the way on if anyone needs that.

## Records larger than a block

A block is about 100 kB, and a merge holds two for each source. A row that does not fit gets a larger block. Each split
reports its longest row, and the stage takes that as the size of its buffers, narrowing the merge if it must. So ordinary
input pays nothing for the limit of 2 MiB, and input with large rows pays with another pass.

In the first pass, fixed-width runs hand their pages to the output as they are merged, so a run takes only its own size.
A row can be larger than a page. Stitching rows across pages would have held one stitched row for each chunk, which for
rows of 1 MiB is half as much again. A run of rows lies in one piece of memory and is merged into another, so it is at
most 4/9 of what the decoder leaves. That is the size that fixed-width runs have anyway when uploads overlap downloads.

## A split with more runs than a merge can take

The first design grouped whole splits. One gzip file of 2.5 GB on a worker of 128 MiB is one split of several hundred
runs, which is more than such a worker can open. The driver cannot divide a split's runs without their totals, and those
must fit in the label of the split's object, which has 2 KB. So a split reports its runs in at most 32 *bundles*, and a
merge can take some bundles of one split.

## Files that must agree on where they end

`--unique` must know the key before a file's first record, and `--keep-together` must end a file where a group ends. The
workers on the two sides of a cut never talk.

- *Drop duplicates in every pass.* Less to carry, but a stage's size would be unknown when the next is planned, and equal
  keys from different sources still meet only in the last pass.
- *Move the cuts to key boundaries.* A key with 30% of the rows would be one cell of 3 TB.
- *Look back.* The later worker reads the block before the cut in every source. It works, but costs a block for each
  source, and the block may lie in an object that the cut's window does not cover.
- *Look forward* (chosen). A file also takes the first record after its cut, and with `--keep-together` the rest of that
  record's group, but never passes the next cut. Both workers see those records, so both find the same end. A group is
  divided only if it fills a whole cell, and a file is at most two cells.

## Files with no records

With `--unique`, a hot key leaves many cells with nothing to write. Storing empty files and deleting them after the commit
leaves a race: a slow copy can store one after the clean-up, and an empty `.parquet` file breaks a query over the folder.
Such a cell is stored as a *blank* under `_work/` instead, where the usual clean-up finds it. Blanks are listed only when
parts are missing, so a job without any makes no extra request.

## Columns that only all the rows can tell

A Parquet result needs one schema, from every row of text or every file of Parquet. It does not fit in a label. Passing it
along in indexes, cuts and digests would have brought it to the last pass but not to the driver, which needs it for the
manifest. So each split stores the files that showed something new as one small object, named by its contents. Nearly all
splits name the same one, so the driver reads one object for each batch, and files that disagree fail the job at the end
of the first pass, by name.

## Reads that no checksum covers

A split's body is checked against the store's CRC as before, over the aligned range. Headers, footers and the bytes around
a boundary are read out of order, and S3 has no checksum of a range. They are read twice and compared. A decoder sees its
bytes before the CRC is known, so a fault that it finds is looked for again, in bytes that were read twice, before the
input is blamed.

A worker aligns all the splits of its span before it reads any. Simulated, at 10 TB that is 80,000 to 140,000 reads at once on
one bucket, and each sorter waits about 16 s. Aligning the next split while this one is read would hide most of that, and
has not been built.
