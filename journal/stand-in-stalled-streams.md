# Downloads between the stand-in's members are held back by HTTP/2, not by TCP

## The problem

On 300 machines, a stream that a worker had opened ahead and left unread stood still for 13 to 28 s when its turn came.
The kernel counted `TCPRcvQDrop` and `TCPZeroWindowDrop`. Two sockets on the way had a fixed receive buffer: the worker's,
and the one on which its member fetched the bytes from the store.

## Finding the cause

Nothing stalled in our trials with writes of one size. It did with writes of mixed sizes, mostly in large packets, such as the
fleet's MTU of 60,000 allows. Our reading is that the memory behind each byte then changes after the window has been
offered. The kernel may not grow a fixed buffer, so it drops bytes that it had room for on paper. The sender's retransmission
timer doubles for as long as the stream lies unread, and reading does not wake it.

Measured with plain sockets on Linux 7.3, in a network namespace. Each reads 100 kB, rests for 7 s and reads on. Every stall
lasted 6 to 7 s, and came with a `TCPRcvQDrop` and a time-out.

| `SO_RCVBUF` | stalled of 200, MTU 1,500 | stalled of 200, MTU 60,000 | most bytes held |
| --- | --- | --- | --- |
| 64 KiB | 0 | 1 | 129 kB |
| 128 KiB | 0 | 5 | 260 kB |
| 256 KiB, as between members | 1 | 19 | 518 kB |
| not set | 0 | 0 | 959 kB |

## Options

Measured through two members at that MTU, with 300 downloads of 6 MB left unread for 7 s. Ranges cover two to four runs with
`--link` at 3 and 75 MiB/s. The two new options were debug builds, on a busy machine.

| option | stalled | in the sockets between members | both members' CPU s/GB, at 3 and 75 MiB/s |
| --- | --- | --- | --- |
| a connection for each, with a fixed buffer (11ae44f) | 1 in each of the two runs at 3 MiB/s | 140 MiB | not comparable: a release build |
| a connection for each, with the kernel's own sizing | 0 | 213 to 438 MiB | 6.4, 2.6 |
| **one HTTP/2 connection, with a window of 256 KiB for each stream** | 0 | at most 1 MiB | 7.5, 3.4 |

The second option is one line less than the first, and was tried as a patch that is not in the history. Its buffers alone could
take a machine with 4 GiB to the kernel's limit for TCP, where it drops packets again. With HTTP/2 the sockets are always
drained, and the member's resident size did not grow. It costs a sixth to a third more CPU, from one run at each rate.

## What is not known

With the fix, [runs across machines](across-machines.md) read at most 1.02 times their bytes. A worker's own fixed buffer can stall in the same way, but the table suggests that this
is rare at its size; the worker reopens a silent body whatever the cause.
