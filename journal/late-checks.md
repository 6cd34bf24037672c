# Late checks, and files on a slow store

## The problem

On [250 uneven machines](where-the-time-goes.md#the-same-job-after-the-speed-work) the last pass took four times its floor. Its logs show why (measured):

- **One copy ran at 10 to 25 MB/s,** where the plan assumes 80. Ten ranges of one file, side by side, each ran as fast as that. So most stores had room, and the limit was on each request.
- A worker copied each file but its last in one range. That took up to 100 s, so the copies were still running when its span ended.
- Four seconds later it read each of those files back, from the same store: 315 GB in all. It also copied again each range of its last file that had taken over 1.3 times the usual.
- The driver took such workers for slow. Joiners and their backups then made 11,200 of the 19,500 copies.

The first guess, that the copies were late because their stores were overloaded, was true only of a few.

## Can S3's own checksums do instead?

No. S3's guide, *Checking object integrity*, says that it computes a checksum of an upload and compares it *before* it stores the object. For what is stored it offers another thing, the *Compute checksum* job of Batch Operations.
So a piece's checksum and a completion's say what S3 received, and a copy or a read says what it serves. MinIO and the stand-in [give sound checksums for damaged bytes](the-store-checks-its-parts.md#options).
A batch job needs a role and a report, and its time is not promised. The copy stays.

## The rules

1. **A worker times the store's copies.** Before its first large file it copies 64 MB. It gives each file as many ranges as will end with its span, at half the speed of the last.
2. **A range is copied again only once most ranges of its file have overtaken it,** and the worker waits. The ranges of a slow store are all slow together, so none is.
3. **A file is read only once its copy has taken longer than the read would.** The worker reads a 32nd of it to know. A slow store thus gets 3% more, and one that copies slowly but serves quickly is still read. Meanwhile the worker's records say that it is jammed.
4. **A default file takes at most 16 s on a link.** On links of 2.5 MiB/s one had taken 64 s, and a slow store held its worker for 400 s (measured). Files are longer only where OUTPUT would lack the writes (57 s on 10,000 workers), or up to a 50th of a worker's share.
5. **A file's first send is a trial of its name.** If it takes three times the worker's best upload, the time of the uploads ahead of it and a second more, the file begins again as its next edition, which lies elsewhere. It tries three names at most.
   The sends are kept until the first has passed, so nothing is merged again. A worker whose uploads are all slow has nothing better to compare with, and stays.

## Figures

All are simulated, of clicks in three passes with `--kill 1% --slow 1%`. No rule has been timed on real processes. The switches are in the commit "Experiment: switches for the plan, and accounts of requests and bills".

Rules 1 to 3 together, on 1 TB and 200 workers, with one seed:

| `--copy-rate` | 0.10.0 | 53d34ef0 |
| --- | --- | --- |
| 80 MB/s | 157.9 s, $0.464 | 157.9 s, $0.468 |
| 15 MB/s, as on those machines | 197.2 s, $0.730, 66,039 writes | 166.3 s, $0.493, 30,376 |

Rule 5, on stores of uneven speed: `--size 200GB --concurrency 40 --servers 49`, seeds 0 to 3. That build still timed out a slow upload, which is why two jobs stopped.

| files | switch | seconds | cents |
| --- | --- | --- | --- |
| of one piece, 113 MB | `X_PF=1` | 296, 257, 280, 281 | 16 to 19 |
| streamed, 676 MB | `X_LATE=1000` | 255, stopped, 338, stopped | 14 and 16 |
| **streamed, leaving slow names** | | **219, 230, 271, 213** | 13 to 15 |

Between 7 and 16 files of 296 moved. With 1 TB on 200 workers and 247 stores, streamed files took 252 s and $0.56, and files of one piece 477 s and $1.09 (one seed). So streaming stays the default.
Before rule 5 it was no clear gain there: 294, 194 and 245 s against 483, 212 and 193.

Those runs did not allow for the uploads ahead of a trial, and that was wrong on an even store. A merger that holds cells packed sends five at once, and the next file's first cell waited behind them. So 300 files of 1,200 moved, and 1 TB took 164.7 s for 158.7.
A factor of 6 also ended that (`X_LATE=6`), but took 269, 260, 295 and 239 s in the table above.
**With the allowance (200ed24e), no file moves on the even store, and the uneven one takes 229, 236, 274 and 236 s.** The run of 1 TB on 247 stores was not repeated.

Rule 4 has no figure. On slow links and uneven stores, every plan of that build stopped on uploads that timed out.

The `streamed` histories pass with `X_LATE=0.5`, at which sends of the usual speed fail their trials. `tests/interop/test_streamed_files.py` has a real worker leave a slow name, and a resume keep such a file.

## Not done

- A name that turns slow after the first send, or whose second copy is slow, still holds its file.
- A span's first file and a file of one piece did not leave a slow name. [They do now](leaving-a-slow-name.md).
- Checking each send as it goes would overlap better, but S3 cannot copy from an open upload.
- Reading only the range that stalls would replace rule 2 and most of rule 3 with one. The simulator has no bytes for a range of a file, so it was reasoned, not built.
