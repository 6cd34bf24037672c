# Across machines

## The first runs, of 11ae44f

All are measured, once at each size, with `benches/across_machines.py`: one core and two workers of 1 GiB on each machine,
a 30% key, 3 passes, 1% of invocations killed and 1% slow. Every result passed `verify --input`.

| machines | input | `--link` | seconds | simulated | links' floor | reads; simulated | machines' median CPU, one reading |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 12 GB | 10 MiB/s | 279 | 155 | 143 | 14,000; 9,600 | |
| 100 | 100 GB | 10 MiB/s | 345 | 161 | 143 | 222,000; 117,000 | 89% |
| 300 | 120 GB | 5 MiB/s | 396 | 147 | 114 | 585,000; 262,000 | 34% |
| 1,000 | 200 GB | 3 MiB/s | 304 | 170 | 95 | 878,000; 560,000 | 61%; the first store 98% |

The machines differ twofold in speed, and their traffic goes through tunnels that use their core, with an MTU of 60,000.
On 12 machines, a job of 3 GB also came through three power cuts (the first store's among them), a 30 s partition and a
slow disk.

They took about twice the simulated time, or more, for three reasons:

- At 10 MiB/s the machines' one core was the limit.
- At 300 it was not. Streams that had been opened ahead and left unread stood still for 13 to 28 s when their turn came.
  Loopback had hidden that; see [stalled streams](stand-in-stalled-streams.md).
- At 1,000, the store that held the fleet's one listing index was full; see [several indexes](stand-in-several-indexes.md).
