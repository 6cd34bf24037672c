# The worker's processor time

## The problem

Lambda sells a processor with each 1,769 MiB. A worker that spends *c* CPU seconds on a GB keeps a link of 75 MiB/s busy only with
139 × *c* MiB or more, and memory is the bill. At 11ae44f a pass took 3.2 to 3.8 s a GB with TLS. The aim was 2.2. **A merge reaches it on
a Zen 5 processor, and nothing does on a Zen 3.** Since 11ae44f was not run again on either, the gain over it is not known.

## The processor matters more than any lever

All figures are measured with `benches/measured.py worker-768-uniform`, in CPU seconds a GB. Every machine calls itself "AMD EPYC", and
only `/proc/cpuinfo` tells them apart.

| machine | sort, in a new process | middle merge | last merge |
| --- | --- | --- | --- |
| Zen 5, load 5 to 27, 1.5 GB a pass | 2.51, of which 0.73 is first touch | 1.87 | 1.99 |
| Zen 3, idle, 2 GB | 3.25 | 3.09 | 2.99 |
| Zen 3, 12 other cores busy, 2.5 GB | 3.74, 3.86 | 3.25, 3.16 | 3.24, 2.84 |
| the same, with AES-128 | 3.49, 3.24 | 2.95, 3.00 | 3.05, 2.94 |

Two wrong guesses came from this. The first row was taken to show that earlier figures had only been inflated by load, and the third to
show that load explained the difference. The second row refutes both. The planner and the simulator use the Zen 3 figures, since nothing
says that Lambda's processors are newer.

## Where the time goes

From `perf record -e cpu-clock`, at 5b0ffe6 or soon after:

| | Zen 3, mean of the three passes | Zen 5, middle merge |
| --- | --- | --- |
| copies in the program | 0.56 | 0.28 |
| AES | 0.37 | 0.22 |
| sort and merge kernels | 0.35 | 0.17 |
| checksums | 0.29 | 0.05 |
| the kernel: waking threads | 0.21 | 0.20 |
| the kernel: copies | 0.16 | 0.07 |
| `malloc` | 0.09 | 0.10 |
| TLS handshakes | 0.05 | 0.05 |
| TCP, system calls, rustls, hyper, tokio and the SDK; no function above 0.03 | 1.03 | 0.73 |

The guess was that checksums and copies of our own would matter most. In a merge, our code is about a quarter. Of the six copies that
a byte makes in the program, three are made by rustls and one takes it out of hyper's buffer.

## Each lever

| lever | gain | kept |
| --- | --- | --- |
| keep touched memory for the next invocation (aee1297) | first touch in a merge: 0.47 in a new process, 0.05 in a warm one | yes |
| one pass over a payload for the frame's CRC and the object's (83c5b6f) | one pass takes 0.05 in the kernel benchmark | yes |
| the SDK's own checksum of the input, beside ours, switched off | it was 0.06 to 0.10 of the sort's profile | yes |
| offer AES-128 before AES-256 (c860282) | at most 0.1 by its rounds; the table above shows 0 to 0.4, with other changes and noise. A server may choose otherwise. | yes |
| a read buffer of 256 KiB and not 64 | 3.19, 3.51, 3.29, against a median of 3.53; 40 to 110 MiB more memory | no |
| a read buffer of 16 KiB | 3.57, 3.73 | no |
| the merge sleeps 5 ms when it runs dry, to work in batches | 3.72 | no |
| the same, 20 ms | 2.83, 3.27, 3.34, 3.49 | no |
| the I/O thread sleeps 2 ms before it waits | 3.41, 3.57 | no |
| the same, 5 ms | 3.18, 3.23, 3.40 | no |

The last six rows are of a warm middle merge of 1.5 GB, in builds that were not committed, under a load of 50 to 110. Without a change it
gave 3.34, 3.45, 3.53, 3.56 and 3.77. The first figure for 20 ms promised a quarter, and three more showed it to be nearer a twentieth.
Sleeping also caps a merge that draws on one source at one block for each sleep, which is 5 MB/s.

## A buffer below TLS

rustls asks the kernel for 4 KiB at a time, so each record takes four system calls. The guess was that a buffer beneath it would save 0.2 s a GB. It saved nothing (824f1741, dropped in d4070b43).
These are `worker-768-uniform --gigabytes 2` on Zen 5, measured side by side under a load of 20 to 40:

| buffer | CPU seconds a GB, in the three passes | the I/O thread's samples | of them in `recvfrom` | in copies |
| --- | --- | --- | --- | --- |
| none | 3.38, 2.71, 3.11 | 13,022 | 1,791 | 1,444 |
| 33 kB | 3.66, 2.68, 3.18 | 13,169 | 1,585 | 1,641 |

Buffers of 16 and 66 kB were no different. The time of `recvfrom` goes with the bytes and not with the calls, and the new copy takes what is saved.
In that thread AES is 13%, all copies 11% and the allocator 5%. So TLS with no copy at all could save about 0.3 s a GB in a pass, a tenth, which is less than the step between two sizes of worker.
With rustls 0.23 it would take a record layer of our own. Reasoned, not built.

## A second thread for the sort

Merging and compressing a run of 500 MB takes about a CPU second, which is 2.4 s on a worker of 768 MiB. With one thread, the download
went on only into its read-ahead buffers, which fill in 0.4 s. So one thread now sorts chunks while another finishes the run before, and
both draw on one pool. The sorter leaves a twentieth of a run free, which is all that the other ever needs. This is from
calculation: the two were not measured against each other.

## Not tried

Zen 3 would need 0.8 less. By the profile, these together might give 0.5.

- **TLS without rustls's buffers.** It would remove three copies and two allocations for each 16 KiB, and is the largest lever left. TLS in the
  kernel does so, but Lambda is not known to offer it.
- **Another allocator**, for at most 0.09, and with its own use of memory to budget for.
- **Link-time optimization**, for part of the last row, and a longer build.
