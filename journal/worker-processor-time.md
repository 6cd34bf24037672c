# The worker's processor time

## The problem

Lambda sells a processor with each 1,769 MiB. A worker that spends *c* CPU seconds on a GB keeps a link of 75 MiB/s busy only with
139 × *c* MiB or more, and memory is the bill. At 11ae44f a pass took 3.2 to 3.8 s a GB with TLS. The aim was 2.2. **It was not
reached.**

## Method

`benches/measured.py worker-768-uniform`, with `perf record -e cpu-clock` on the worker. The machine was a 32-core virtual AMD EPYC
under a load of 50 to 110 from other work. The same build gave 3.3 to 4.1 s a GB from run to run, so a difference under 0.3 means
little. All figures are measured, in CPU seconds a GB.

## Where the time goes

2 GB a pass, after aee1297:

| | sort | middle merge | last merge |
| --- | --- | --- | --- |
| copies in the program | 0.94 | 0.79 | 0.69 |
| the kernel: TCP and its copies | 0.87 | 0.81 | 0.63 |
| the kernel: first touch of memory | 1.11 | 0.05 | 0.04 |
| the kernel: waking threads | 0.42 | 0.40 | 0.45 |
| AES | 0.46 | 0.45 | 0.43 |
| TLS handshakes | 0.03 | 0.12 | 0.11 |
| rustls, hyper, tokio, the SDK and `malloc` | 0.43 | 0.57 | 0.67 |
| sort and merge kernels | 0.70 | 0.42 | 0.38 |
| checksums | 0.48 | 0.10 | 0.33 |
| the rest | 0.16 | 0.20 | 0.19 |

The guess was that checksums and copies of our own would matter most. In a merge, our code is about a quarter. Of the six copies that
a byte makes in the program, three are made by rustls and one takes it out of hyper's buffer.

## Each lever

| lever | gain | kept |
| --- | --- | --- |
| keep touched memory for the next invocation (aee1297) | first touch in a merge: 0.47 in a new process, 0.05 in a warm one | yes |
| one pass over a payload for the frame's CRC and the object's (83c5b6f) | one pass takes 0.05 in the kernel benchmark | yes |
| the SDK's own checksum of the input, beside ours, switched off | it was 0.06 to 0.10 of the sort's profile | yes |
| a read buffer of 256 KiB and not 64 | 3.19, 3.51, 3.29, against a median of 3.53; 40 to 110 MiB more memory | no |
| a read buffer of 16 KiB | 3.57, 3.73 | no |
| the merge sleeps 5 ms when it runs dry, to work in batches | 3.72 | no |
| the same, 20 ms | 2.83, 3.27, 3.34, 3.49 | no |
| the I/O thread sleeps 2 ms before it waits | 3.41, 3.57 | no |
| the same, 5 ms | 3.18, 3.23, 3.40 | no |

The last six rows are of a warm middle merge of 1.5 GB, in builds that were not committed. Without a change it gave 3.34, 3.45, 3.53,
3.56 and 3.77. The first figure for 20 ms promised a quarter, and three more showed it to be nearer a twentieth. Sleeping
also caps a merge that draws on one source at one block for each sleep, which is 5 MB/s.

## A second thread for the sort

Merging and compressing a run of 500 MB takes about a CPU second, which is 2.4 s on a worker of 768 MiB. With one thread, the download
went on only into its read-ahead buffers, which fill in 0.4 s. So one thread now sorts chunks while another finishes the run before, and
both draw on one pool. The sorter leaves a twentieth of a run free, which is all that the other ever needs. This is from
calculation: the two were not measured against each other.

## Not tried

- **rustls's unbuffered interface**, or TLS in the kernel. Either removes two copies and an allocation for each 16 KiB. It is the largest
  lever left.
- **Kernels that are generic over the record layout.** Only `Layout` knows how bytes become records, and there is one layout. A trait with
  one implementation would be shaped by guesses about the second.
