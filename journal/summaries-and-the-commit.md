# How summaries reach the commit

The tally has since been replaced: see [checking-the-parts.md](checking-the-parts.md).

## The problem

The proof needs the count, checksum and key range of each of about 40,000 result files. The files are plain records,
with no room for a footer. Summaries come back in the workers' replies, but a killed worker has stored cells and sends no
reply, and a resumed driver has had no replies at all.

## Options

Only the last was built. All figures on this page are arithmetic.

| option | cost at 10 TB |
| --- | --- |
| read the files again | up to a whole pass after a resume: 64 s and about $4 |
| a receipt object before each file | 40,000 more PUTs, and a round trip before each upload |
| HEAD every file from the driver | 40,000 requests at the very end: 7 s at the store's limit, about 50 s from a laptop |
| **replies, and a label on the file for those that were lost** | a few hundred HEADs |

The label is S3 user metadata, which is stored atomically with the object. Its limit of 2 KB is why a key has at most
256 bytes. A local file gets a hidden companion, written first and removed after the manifest; extended attributes would
have been neater, but not every file system has them.

The outcome record holds only the manifest's CRC-32, and not the manifest, which would double 7 MB on the laptop's
link. Whoever finds an outcome without a manifest rebuilds it from the labels and compares.

## The tally

A summary says that a file was stored, not that it still is. Listing 40,000 files from the laptop takes about 5 s, so a
worker does it, 40 pages side by side, as the last step. A file that is missing is then made again like any other cell.
