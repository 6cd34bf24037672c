# Checking the faster exchange

An outside look at streamed files, the one-pass merge, the new kernels and the scheduler, and at the fault tests that changed after 33f789ab. Its author, a model, wrote none of that code.
All real runs are measured, on 32 cores under a load of 80 to 230. Only `tests/promises/scenarios/merges.py` was kept: the other runs used throwaway scripts and cannot be repeated from this history.

## What broke

| find | how it showed | outcome |
| --- | --- | --- |
| A merge gave a wrong order and exited 0. | Two stretches of an old file had changed places inside one hot key. No sum of records sees that. 33f789ab refused the file. | Fixed in f268b11f. The checker fails before it. |
| A merge of a damaged file could be neither resumed, cancelled nor restarted. | One record was doubled, so only the proof found it, when every part was stored. | Fixed in f268b11f. |
| A streamed result that lost its manifest could not get it back. | With the input there, the whole sort ran again over sound parts. Without it every command failed. | Fixed in 45c10953. |
| Hung workers whose deaths no driver hears are billed only to their last records. | After all had ended, `status` gave 1 to 53% of the true GB-seconds. The range held. | Open. They look like workers that vanished. |
| Some hung workers never died. | In 2 of 6 trials. They had no record, so they probably hung before their timers were set, 0.3 s after their start. | Open. |
| `passes` falls from 4 to 3 after a resume. | A result in zstd, whose pieces are joined in a later pass. | Open at 947102ba, and not tried again. |
| A job had not left its first pass after 150 s. | Functions of 6 s under a cloud driver, once in 20 trials. One cell was tried over ten times, where three should end the job. | Open, and not understood. |

The docs admitted the first and the third as limits. Both were losses against 33f789ab.

A resume among hung workers stopped after 117 to 130 s with `--patience 70s`. That was taken for a bug, but [the wait for an earlier driver's workers does not count](../docs/internals/scheduling.md#patience).

## What held

The checker was given three more forms of input: earlier results among the INPUTs, files that are streamed, and both. A new scenario mixed faults of workers and the store with killed, paused and doubled drivers.

| trials | build | trials | failed |
| --- | --- | --- | --- |
| every scenario that takes a form, with earlier results | 696f607a | 180 | 34: 32 by rules that take an old result's files for unsorted input or want format 3, one that wanted an index, and `passes` |
| streamed files, and both, under mixtures, damage, `cancel` and races | 947102ba | 165 | 4: the functions of 6 s, and three whose scenarios do not fit such input |
| all workers hang | 947102ba | 9 | 8: the bill and the patience, as above. In three the cloud drivers hung too. |
| merges of text and records, with misreadings, and `merges.py` | f268b11f | 74 | 0 |
| the checker's own scenarios with new seeds, and the mixtures again | 6d901371 | 168 | 4, all errors of the checker; see below |
| stalls, dead buckets and lost replies | a draft of the new request policy | 57 | 0 |

Apart from the first find, no result differed from the stable sort.

- 800 local sorts and merges had records of 1 to 70,001 bytes, keys of 1 to 256, and data unlike the sample. 793 matched numpy, and 7 were rightly refused.
- 495 jobs of text with earlier results matched a build that sorts those again, and Python's sort where the inputs were alike. 312 of them merged.
- 20 jobs on MinIO had files of several pieces. In 10 of them workers or drivers were killed, or the store was paused. All were right.

Not tried: a job so large that the planner streams unasked, since these streamed by `--file-size`. Nor is it known that any real trial held its cells packed.

The checker has three errors. It wants format 3 of a result in zstd that has pieces, and so format 9, as it did at 33f789ab. It counts a pass too many for a streamed `--local` job, whose tasks it cannot see.
And `cost-limit-while-the-store-stalls` demands a stop of a job that finishes within its limit, as one of gzip did.

## The judge of the simulator's bills

The old judge wanted a sort's GB-seconds within 5%, even if workers were frozen and none had yet woken. Up to then such a history is the same as one whose workers have vanished, and another test wants those billed as dead.

The first argument for the change was that no estimate can be within 5% of both. That holds only if the freezes are over 9.5% of the bill, and in the three failing seeds they were 7.3, 6.1 and 4.8%.
But nothing bounds the share, and the only estimate that passes both pads every such bill by just under the tolerance. So the old rule was wrong.

The first replacement took the freezes off the lower bound only, and asked a later `status` only in those histories. As landed, it judges the sort exactly as its vanished twin, and asks `status` in every history.

| planted error, simulated | old judge | first replacement |
| --- | --- | --- |
| no silent worker is frozen | 7 of seeds 0 to 39 fail | the same 7 |
| every silent worker is frozen | 1 fails | the same one |
| `status` is 6% low | not asked | 165, 492 and 533 fail |

Of the new seeds 700 to 899, two fail by true misses: the sort says 94.9% in 794, and the later `status` 105.1% in 734.

## The other changed checks

These were judged by reading.

| check | change | verdict |
| --- | --- | --- |
| seconds lost to hung mergers | from 100–330 to 45–200 | Stricter. The lower limit only shows that the fault struck. |
| `the_patience_holds_at_any_lag` | no longer expected to fail | Stricter. |
| `hanging.rs` | accepts a failed worker as an ending, and has no limit of $0.012 | Right. It would pass if no worker started under a cost limit, and counts workers only under a laptop's driver. |
| litter after a clean-up | not parts under INPUT | Right. Another rule guards those. |
| a resume makes no cell again | excused once a merge has stored misread records | Right, and as for runs. It lasts for the rest of that history. |
| the checker's cells and passes | a label is no cell, and pieces that mergers join are no pass | Right. Both rules are still exact, and the one on resumes is stricter. |
| tests of joined files | a piece may be streamed | Right. They still name the exact pieces that are made again. |
| `test_neighbours_share_a_file` | no longer looks for open uploads | Weaker than need be: it could look at the job's own. The checker still does. |
| a large upload in a slow store | succeeds at every lag | Stricter. |
| workers with no record yet | one record is late, and not all | It pins a known issue, and its passing sibling is unchanged. |
| turns while the first bucket is dead | the worst of three arrivals on both sides, after it had failed with one | Fair, as one arrival varies by 7 s, but up to that much looser. |

## Changed at the end

A second model read these four, and ran nothing.

| test | why it changed | verdict |
| --- | --- | --- |
| the simulator's probe tests | Packing now pays on any processor, so their job needed no probe. Their records now have 300 bytes. | as strict |
| Ctrl-C of a command that has joined | The signal could come before the message that it demanded. | as strict |
| late editions | Its frozen workers were killed by their timers before they woke, six seeds in a row. The resume now has slots of its own, and so ends sooner. | as strict. The zombies' scenario had the same gap, and has the same change. The large variant still does not demand a late write. |
| a look-up reads one piece | It counted a hedged read twice. | It let any number of repeats pass, so they are now bounded. |
