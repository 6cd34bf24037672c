# Transfers that fall silent

## The problem

At 11ae44f a download that stopped in mid-body was reopened after 30 s, and an upload had a limit that grew with its size. A merge
needs all its streams, so one stalled stream stops the worker. With `--stall 1%`, a merger of 256 sources meets two or three stalls of
10 s each. The scheduler then copied it, and the copy met its own.

A short fixed limit is no cure. When hundreds of streams share a slow link, each is silent for seconds at a time, and reopening it
costs a read and the bytes that were on their way.

## The steps

The figures in this table are from the commits' messages.

| rule | what showed it to be wrong |
| --- | --- |
| after 1 s, ask for a second stream and keep whichever speaks first; a silence that ends by itself raises the limit to three times its length (e334440) | Simulated, 1% of stalls still made 100 GB take 1.7 times as long. A merge meets its stalls one after another, so their limits add up. |
| start at 0.3 s, and double the limit for each stream that is silent too (0352613) | On a link with silences of 5 s it took six requests to learn so. |
| multiply by four (c560a4e) | At 2 MiB/s a worker, 8% of a merge's streams were reopened although none had stalled. |
| **wait up to four times as long while the client's other streams are receiving** (f70d256) | kept |

The last rule costs little, because a stalled stream matters only once the merge has stopped for it, and then the others fall silent too.

An upload shows progress only as bytes enter buffers. So its limit has the time in which those could drain at the rate seen so far
(b01bc9e). Before that, an upload on a slow link was sent twice.

## What was measured

2 GB on 32 real workers at 10 MiB/s, three seeds, the two builds alternately, on a busy machine:
`benches/measured.py 2-uniform 2-stalls 3-uniform 3-stalls --gigabytes 2`. In seconds:

| | calm | `--stall 1%` | times as long |
| --- | --- | --- | --- |
| two passes, 11ae44f | 16.4, 16.4, 16.8 | 48.3, 50.6, 52.4 | 3.0 to 3.1 |
| two passes, 5b0ffe6 | 17.1, 17.1, 17.5 | 18.5, 19.9, 19.5 | 1.08 to 1.16 |
| three passes, 11ae44f | 22.8, 22.9, 22.9 | 38.8, 38.6, 39.1 | 1.7 |
| three passes, 5b0ffe6 | 23.5, 23.6, 23.2 | 24.7, 24.5, 27.2 | 1.04 to 1.17 |

## Below TLS

Silence was first judged by decrypted bytes. With TLS at 128 KiB/s and 54 streams, a record of 16 KiB took up to 7 s to arrive, all streams looked
silent at once, and merges read 2.3 times their bytes. For a while the stand-in sent smaller records (5f98262), which hid this. It sends
16 KiB again, and each socket counts what arrives.

Measured, one run each on a busy machine: 8 MB in 54 runs, two workers, `--link 128KiB --tls`, records of 16 KiB.

| the worker | reads of runs | their bytes |
| --- | --- | --- |
| fb35f82 | 286 | 13.9 MB |
| a body is silent only if its socket is | 263 | 13.1 MB |
| **and a read is not given up while its answer's head is arriving** | 195 | 9.1 MB |

The first step was expected to be the cure, and did little. The request log showed that the repeated reads began at the same offset, and so were
not reopenings. A reply's head lies in its first record, so the reads were running into the limit on their first byte.
