# Keeping a merge's streams useful

## The problem

The store closes a stream that sits unread, and opening it again costs a read. With few distinct keys, a merge takes each key from
one source after another, so every stream sits unread for most of each key. Simulated at 11ae44f, `--idle-timeout 5s --keys few`
took 404 s against 271. Streams also sit unread while a merge waits for a busy store to open the others.

## Sips

A stream that has hardly moved for 3 s reads a *sip* into memory that the cells do not need. It is kept as stored, since
expanded it could be 3.5 times as large. A stream that misses a sip takes no more, because the store may have closed it by then.

Measured on one worker of 768 MiB with TLS, a link of 15 MiB/s and `--idle-timeout 5s`. It merged 400 MB from 40 runs whose
keys were one hex digit, so that a key took about 8 s. The fewest GETs possible are 41. Every run took 34 to 37 s. The settings
were changed in builds that were not committed.

| socket buffer | sip | GETs |
| --- | --- | --- |
| 110 kB | 60 kB | 133 |
| 110 kB | 120 kB | 134 |
| 110 kB | 180 kB | 60 |
| 110 kB | **285 kB: twice the socket buffer, and the read buffer** | **43** |
| 256 KiB | none once the merge had begun | 142 |
| 256 KiB | 576 KiB, by the same rule | 46, 50 |

The first idea was that any read would show life. It does not: the sender sees nothing until the buffers on this side have drained.

### Sips that starved the merge

The first version (aee1297, with the larger sockets of eaeb4b8) limited sips only by memory. On 16 machines with links of 3 MiB/s and a
hot key, a middle merge took 50 s for 31 s of bytes: the sips of 54 streams took the whole link, and the uploads had nothing
to send. Whatever sips hold is upload time that is lost for good. So once the sources are open, they may hold a twentieth of the span,
and a merge's socket buffers went back to an 8,192nd of the memory. Limiting their rate was the other option. It needs a
measurement of the link, and does not bound the loss: a quarter of the link for a whole span is a quarter of its time.

After both changes, 3 GB with a hot key on those 16 machines took 1.13 times its links' floor, where it had taken 1.42 (measured, one run
each, with other changes between them).

### Every 2 s, not 3

A sip that is due after 3 s is too late for a store that closes streams then. The sweep of random jobs found one (seed 6001: 1 TB on
links of 14 MiB/s, with 809 reads a second), and its range was moved to start at 4 s, which hid it. Simulated, that job took 1.44 of its limit,
and takes 0.89 with sips every 2 s. The price is that spare memory is used up sooner: 2 TB of Zipf keys on such links took 1.8% longer
and 9% more reads (two seeds, with other changes between them). Shortening the period only after a stream has been closed would avoid
that (reasoned, not built).

## Stripes

When one source gives nearly everything, a merge has one connection. Three ways to have more:

- **Always, for a fan-in below three.** It misses ordered input with many runs, and costs requests where one connection is enough.
- **Below a fixed rate.** That assumes a link.
- **By trial** (027b0d0). A source that gave two thirds of the last 16 MiB is fetched in stripes of that size, three at once. After six
  stripes the merge goes on only if it has become a quarter faster.

Only the last was built. Measured on one worker with a link of 75 MiB/s, merging 1 GB from 4 runs of ordered keys:

| one connection's rate | stripes | seconds | GETs |
| --- | --- | --- | --- |
| 25 MiB/s | no | 42.5 | 6 |
| 25 MiB/s | by trial | 22.9, 20.6 | 57 |
| unlimited | no | 14.2 | 5 |
| unlimited | by trial | 14.4, 14.5 | 15 |

Stripes do not cross from one object to the next, and a source must first give a stripe alone, so this gains twice and not three times.
A merge that changes source every few megabytes, as with 10,000 keys in 10 TB, still runs at one connection's rate.

## Reads that remain

- **Object ends.** A source of the last pass is many objects, and each must be opened by somebody. Only larger cells make them fewer.
  The next object is now opened half a second ahead, which removes the wait and not the read.
- **Digests** read one index for each cell: 47,000 of 790,000 simulated reads at 11ae44f. A merger could store its span's indexes as one
  object. But spans differ from attempt to attempt, so the digest would need a listing, a way to piece overlapping spans together, and
  the present way too, for a worker that died first. That was not built, for 6% of the reads.
