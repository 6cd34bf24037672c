# Cuts, blocks and where the indexes go

## The problem

A merger must know where its range starts in each of its sources. If it asks each source, the reads double. If the
driver works it out, about 140 MB of samples cross a 20 Mbit/s link, which is a minute for each pass. And with a key that
has 30% of the records, no boundary made of a key alone divides the work.

All figures here are arithmetic.

## A cut is the start of a block

We first wrote a boundary as (key, source, record offset), with samples at one stride and checksums at another. Making
the block the unit of both removed the offsets. A cut is always the first record of some block, so it is exact in that
source, and in the others it is "keys up to k" or "keys below k" by the source's number. The merge kernel stops at a cut
with the integer comparison that it makes anyway. A short first block, sized from the object's name, gives each source
its own phase.

Block size trades two costs on the same link: a span reads about one block too many from each of f sources, and the
cut step reads an entry of e bytes for each block of f sources of S bytes. They are equal at √(e × S), whatever f is:
about 110 kB for a run of 800 MB, and 1.8 MB for a merged group of 200 GB. A fixed 1 MB would have cost a fan-in of 250
5% of its pass.

## The index is at the head of the object

At the tail, a stream that runs to the end of an object would need to know where the blocks end, so every cut would
carry a table of object sizes: 320 kB for each of 2,000 workers at 10 TB, and ten times that at 100 TB. At the head it is
a frame to skip, and a range can be left open. An empty end frame keeps a truncated object from passing as a short one.

## Who places the cuts

| option | at 10 TB | at 100 TB |
| --- | --- | --- |
| the driver | a minute of the laptop's link | ten minutes |
| one worker reads each cell's index | 40,000 reads, 7 s with the fleet idle | 70 s |
| one worker reads a digest of each group | 100 MB, about 2 s | 0.5 to 1.4 GB of samples and up to 1.7 GB of cuts: does not fit |
| **several workers, each reading a window of the digests** | about 8 MB each | fits |

We began with the third, and found that it did not fit only when we worked through 100 TB. A fourth pass would have
made it fit, but four passes take 2,544 s on the links alone.

Dividing the key space among the cut workers by coarse samples would have made cells uneven by up to 4%. Instead each
worker computes the same global ranks: a digest starts with a directory of its cells, which bounds the rank at each
cell's start from both sides, and that tells a worker which indexes surely cover its share. A property test checks that
the shards give exactly the cuts that one worker would.

Digests are written as each group finishes, so only the last groups' are on the critical path. A digest is also the
proof that its group's merge is whole, which is what allows its sources to be deleted.

## Who knows which spans have an index

At first the digest named the spans whose indexes its worker had found. But spans depend on how the work was handed out, so a digest
that was lost and made again had other bytes. The checker's `objects-are-written-once` objected in all three trials that lost one
(measured). No result was wrong, since the cuts are the same either way.

| option | verdict |
| --- | --- |
| excuse digests from the rule | every other argument about twins and repairs rests on it having no exception |
| a second object, named by a hash of its list | one more read of each source for each shard (reasoned, not built) |
| **the cut's task names the spans** | about 3 bytes a span in each shard's task; 10 TB of clicks took 175.3 s, and 175.5 s before (simulated, one seed) |

A driver that takes over after the digests knows only the spans that it has heard of. Its cuts read the other cells' own indexes.
