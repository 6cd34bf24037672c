# Listing many files

## The problem

The driver listed the input page after page over the laptop's link, and stored the list in the job's record. With 10,000 files,
a link of 20 Mbit/s and a round trip of 80 ms, the record had 1.03 MB and was stored after 2.8 s (11ae44f, measured on the
stand-in). Both grow in proportion: a million files take five minutes, and `status` downloads the list again.

## Who lists

| option | why not |
| --- | --- |
| the driver, over many connections | a million files are about 300 MB of XML, or two minutes of its link |
| many workers, each with a range of names | [built later](#stretches), for over 131,072 files. The ranges are unknown until pages arrive, so it takes several rounds of invocations; and a result's manifest and its parts can fall to different workers |
| **one worker, over 64 connections** | its memory bounds the number of files |

With one worker, the driver and the worker run the same function. In the case above the record now has 5 kB and is stored
after 0.94 s, and the driver gets one page (measured, one run, unoptimised build). For a million files the first sort
starts after 9.1 s (simulated).

The list is one object of 256 frames, and the record holds their offsets. A directory inside the object would make the record
smaller still, but cost every task a second read. The object is named by a hash of the files, so drivers that race and
attempts that repeat write the same one.

## Dividing unknown names

A page shows which places in a name vary, and among which characters, and the names that differ from its last in such a place
become ranges. Each range ends with a page that is partly wasted. Rounds and requests for a million names over 64
connections, where one listing takes 1,000 of each (counted by the test in `key_range.rs`; the losers were not committed):

| rule | numbered | hexadecimal | a folder an hour |
| --- | --- | --- | --- |
| divide whenever a connection is idle | 53, 2,032 | 22, 1,051 | 43, 1,890 |
| the same, into no more ranges than are idle | 43, 2,011 | 21, 1,051 | 49, 2,247 |
| always take a coarse division, and else a fine one when half are idle | 24, 1,208 | 31, 1,048 | 67, 3,562 |
| **divide only when half are idle** | 62, 1,924 | 31, 1,048 | 55, 1,868 |

A page is about 300 kB, so the worker's link is the limit and not the rounds. The rule with the fewest requests in its worst
case won.

## What went wrong

Every test passed on the stand-in, and the first version (92178ac) lost files on MinIO: of 3,500 in folders `a`, `a-b`, `a0`,
`b c` and `é`, it committed 2,766 and exited 0. Asked for the names after `a/307`, MinIO gave 366 and said that there were no
more. The shortfall fits its having counted the names in `a-b/` against the page. Following its tokens from the start gives
all 3,500. We had assumed that starting after a name and following a token are the same thing.

No later check can notice a file that was never listed. So since e95d140 a range follows tokens, and a listing is made again
serially if its ranges contradict each other, or if one started inside a folder that has such a neighbour. Asking again
whether there is more would not do: with 1,000 names in `a-b/`, the same fault would give an empty page each time.

## Stretches

One worker of 2 GiB held three million files. At 73652c9e the laptop listed any more, and 10 TB in five million files took 2,751 s and $25.78 (simulated).

| option | why not |
| --- | --- |
| one worker, with a denser list | reasoned, not built. Its link takes 22 s for five million files, and the limit only moves |
| workers store what they list, and one judges it all | reasoned, not built. That one holds every file, and `--dry-run` may store nothing |
| **each worker judges a stretch, and sends witnesses** | a new rule about the whole input needs its own kind of witness |

Most rules are about one file or one folder. A stretch applies those itself, after asking for the manifests and markers of the few folders that its ends cut. The other rules and the
sample run, unchanged, on the *witnesses*: the first, last and largest file, and one for each result and each folder's value. A test surveys each case whole and in stretches, and compares.

Bounds come from listings of two names, which walk the tree of names from the top. The bounds of an unfinished listing would be free, but they depend on timing. Racing drivers
would then pin different lists.

| 10 TB of clicks, simulated, with [the window of readers](admitting-readers.md) | numbered | `--hourly-folders` |
| --- | --- | --- |
| 10,000 files; 179.6 s and $5.23 at 2133117a | 171.9 s, $5.34 | |
| 100,000; 182.3 s and $5.21 at 2133117a | 177.8 s, $5.35 | 174.2 s, $5.34 |
| a million; 370.4 s and $7.68 at 73652c9e | 358.2 s, $5.87 | 347.5 s, $5.89 |
| 2.5 million | 569.8 s, $6.39 | 575.6 s, $6.47 |
| 5 million | 1,029.7 s, $7.47 | 1,020.5 s, $7.43 |

Neither change applies to the first two rows, which moved with other changes of the same day. `benches/million_files.py` sorted a million files of 1 kB on the stand-in in 217 s,
where the bucket needs 182. Its survey took 51 invocations and 15 s (measured once, on a busy machine).

The driver still gets a witness for each value of a `name=value` folder, so a million such values cross its link.
