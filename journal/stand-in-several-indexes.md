# A large fleet has several listing indexes

## The problem

On 1,000 machines the first store was 98% busy, and the median one 61%. It held the only
[index](stand-in-listings-and-lost-disks.md), which heard of every write. Each idle shard also reported every 2 s, so that a
restarted index could ask for its names, and each front asked about each bucket every 5 s. Attempt records, which workers
rewrite every few seconds, add to the writes.

## Options

| option | why not |
| --- | --- |
| ask every shard for each listing | 1,000 calls for a page, and no witness for a lost disk |
| divide the index by folder | a job's writes fall into a few folders, and a listing may span any of them |
| **divide it by shard, and merge the indexes' pages** | chosen: a listing takes 8 calls on 1,000 machines |

Only the last was built. With it, an index that has restarted asks its shards to report, so idle shards are silent. Fronts are
told when a bucket changes, and look again only once a minute.

Measured once on 64 members of one busy machine, in milliseconds of CPU. The new code was a debug build.

| | first store, idle for 8 s | busiest store, 6,000 PUTs | median store, 6,000 PUTs |
| --- | --- | --- | --- |
| 11ae44f | 82 | 4,240 | 536 |
| one index | 14 | 4,492 | 611 |
| eight indexes | 15 | 1,249 | 644 |

The price is that each index returns a whole page for every listing, and that listings need all the indexes to be up. The
default of 128 stores for each keeps smaller fleets as they were. On 300 machines, with three indexes, their machines were 51 to 63% busy
and the median one 50%. The run on [1,000](across-machines.md#1-tb-on-1000-machines) did not settle whether eight are enough.
