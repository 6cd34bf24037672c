# An index of the manifest

## The problem

To print one record, `cat --key` read the whole manifest and listed all of OUTPUT. `status` read the whole manifest for its totals. 10 TB gives some 83,000 files, and the manifest must keep its whole list.

## Options

| option | verdict |
| --- | --- |
| **an index of the manifest's own bytes** | built. It has the size, the CRC-32 and the two keys of each section of up to 1,000 entries |
| a second copy of the list, in shards | reasoned, not built. A stale shard would give a wrong answer, and there would be many objects to move and delete |
| a binary search of the manifest by ranged reads | reasoned, not built. It needs no index, but takes a round trip for each step, and no checksum covers what it reads |
| binding the index by the manifest's ETag | reasoned, not built. A downloaded result has another |

The sections' CRCs combine to the checksum that ends the manifest. So a reader works out from the index what the last bytes must be, and where, and reads them beside the head.
If they differ, or the index is missing or fails its seal, it reads the whole manifest as before. The [workers that tally](a-tally-in-ranges.md) give the same sizes and CRCs for the proof, so the index costs one write.

## Figures

Measured on the stand-in with `--client-link 20Mbit --client-round-trip 80ms`, on a result of 81,818 files of 1 kB. The builds ran alternately, three times each, on a busy machine, and printed the same.

| command | build | seconds | requests | bytes of objects |
| --- | --- | --- | --- | --- |
| `cat --key` | 2133117a | 22.5, 22.9, 23.2 | 84 | 14.5 MB, and 82 pages of a listing |
| | with the index | 0.83, 0.87, 0.90 | 6 | 0.19 MB, and no listing |
| `status` | 2133117a | 6.9, 7.1, 7.1 | 24 | 14.6 MB |
| | with the index | 1.2, 1.2, 1.2 | 27 | 0.06 MB |

## What it costs

- A small result has no index, and its reader asks for one first. That is one more round trip.
- A lookup no longer notices a missing file that cannot hold its keys, nor damage to a section that it does not read. `status` does not notice such damage either. `verify` finds both.
- `report` still reads the whole list, for its chart of the files' sizes. So does a `sort` that finds its job finished.
