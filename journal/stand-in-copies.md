# The stand-in's fleet agrees on entries by majority, and puts bytes on any two stores

## The problem

Two machines of 1,000 stopped answering, and [the only terabyte run](across-machines.md#1-tb-on-1000-machines) waited for their
objects at 99% of its last pass. The loss of an index's machine would have stopped every listing too. S3 does not behave so,
and a stand-in that does tests the wrong thing.

The hard part is not the second copy. It is a store that returns with an old disk: it looks sound to itself, and has forgotten
both writes and votes.

## Options

Only the last was built. The others are reasoned.

| option | why not, or why |
| --- | --- |
| a primary and a backup for each shard, with no third party | In a partition neither knows which may go on. |
| the same, with a small consensus group that holds a membership epoch | Three things must fail over and catch up: shards, indexes and the group itself. All 1,000 stores lease from one place. A second loss needs shards to move. |
| a Raft group for each shard, bytes included | It takes three copies of the bytes, and a listing still needs an index that fails over. |
| a quorum for each key, with no leader | It needs no failure detector, but a listing must ask nearly every store, and deletes leave tombstones. |
| `openraft` for groups of entries | See below. |
| **groups of entries with a leader, and bytes anywhere in the group** | Bytes never change and have random names, so no disk can hold a stale version of them. Only entries need agreement. The leader's table is the index as well, so one thing fails over. |

**Why no library.** Raft assumes that what a node has synced stays synced, and `openraft` requires that of its storage (its
issue 898). One old disk breaks it: A and B hold a write, B returns without it, and B elects C. So the rule that matters would
have had to be built around the library, beside adapters for its log, snapshots and network. The existing shards already send "the
changes since this version, or else everything", which needs no log. The vote and the replica are about 270 lines on top of that. This
is a judgement, not a measurement. [A review](#the-review) upheld it.

## The rules that make an old disk safe

- A promise is synced before it is given, as in Raft.
- Every start counts as a loss of memory. The replica is silent for one lease, by which time its old votes and leases are void.
- It counts towards a majority only after a leader with a lease has sent it everything, addressed to this run of the process.
- If too few count, an election needs every voter, and the newest disk wins. So three stores of which one is destroyed and
  another restarts answer 503 until an empty third is started. Guessing there would lose acknowledged writes.

Look-ups use the leader's lease, not a round to the voters, since they are most of all requests.

## Sizes

- **11 voters.** They are fixed, since changing the membership is most of what makes Raft large. I first chose 7, which stalls
  for good after three are destroyed and a fourth restarts. A trial on 16 machines could do that.
- **Groups of 32.** A leader answers every look-up of its group. At 17 buckets' full read rate, 1,000 stores give each of 32 leaders
  2,900 a second, and a listing takes 32 calls. With the indexes' 128 it would be 11,700 (reasoned).
- **Scratch entries are replicated too;** only their bytes have one copy. Listings and `clean` then work while the holder is gone.

## Measured

Debug builds on one 32-core machine with a load of 100 to 170, so the figures are rough.

**Going on.** Twelve clients read, list and conditionally write four keys through three stores and a launcher
(`cargo test --test store a_history -- --nocapture`). Each fault strikes each store in turn. The time is until every key has
been written, read and listed anew. The history of 5,700 events was linearizable.

| kill | freeze | partition | empty return |
| --- | --- | --- | --- |
| 3.1 to 3.2 s | 3.2 to 3.3 s | 3.3 to 3.5 s | 0.2 to 3.1 s |

**Jobs.** The checker judged eight jobs of 300 MB on six processes with two copies and no scratch buckets. A store, the first store
or a store with workers was destroyed, emptied, frozen or crashed in the first merge. All committed. With `--copies 1`, an emptied store
ended the job.

**Cost,** in milliseconds of CPU for 2,000 tiny objects, as processes on tmpfs. One run each.

| | PUTs: all; busiest | GETs: all; busiest | idle for 10 s: all; busiest |
| --- | --- | --- | --- |
| 32 stores, one copy | 10,850; 1,200 | 7,560; 370 | 530; 30 |
| 32 stores, two copies | 14,260; 1,810 | 5,690; 700 | 1,020; 180 |

On **1,000** stores as processes, the 32 groups held one election each, and none for lack of processor time. An idle leader took at most 2% of
a core. After one store of each group was killed at once, a full listing came within 3.5 s, and all 2,000 objects were read back.

A single machine takes none of these paths. For 2,500 PUTs its median of eight runs was 2,120 ms before and 2,220 after, and for
as many GETs 1,225 and 1,130. Runs differed threefold.

## What went wrong

- **The first version sent each write to all 11 voters at once,** and told every store twice a second that it had caught up. 4,000 PUTs took
  84 s of CPU, against 12 with one copy, and idling took twice as much as now. A pause of 5 ms between updates lets writes gather. The
  machine's load also differed between the runs, so not all of the gain is the pause's.
- **A store that launchers reach, but no other store does, took uploads that it could never copy.** A third of the keys could not be
  written through a launcher. The history passed, since other endpoints wrote them. Such a store now declines.
- **A rate limit under 400 a second has one slice,** and would have refused everything while that store was down. It now has spares.
- **Two safeguards could be removed with no test failing.** Each was switched off in turn, and those two got tests of their own.

| safeguard removed | what fails |
| --- | --- |
| a lease binds the voter | the history: a stale answer |
| the leader's lease ends in time | the history: a stale answer |
| answers wait for a majority | the history: two writes won one condition |
| a restarted replica does not count | an election without the newest disk |
| a majority, not any one replica | at first nothing, since an upload also needs a second store; now a delete in a partition |
| a store answers only once its copies are made again | at first nothing, since that ended within the voter's silence; now a store with no vote |

## The review

The finished code was read afresh against its promises, and the election was modelled in Spin
(`crates/local-cloud/model/check`). That found three faults, none of which any test had shown.

| fault | how it was found | fix |
| --- | --- | --- |
| **A settled write could be lost.** Promises lived only in memory, on the reasoning that a restart voids them anyway. So after one voter restarted and another came back empty, an election by all could choose an earlier term than one that had already been won. A late update, or a disk from before, then outranked the new leader's. | Suspected in reading, with three events on one disk. Spin found a shorter way, with no old disk. It has not been seen on real processes. | A new promise is synced before it is given. |
| **One object without any copy kept every restarted store of its group at 503, for good.** Its last holder stayed in its entry, so the leader always had a copy to make, and vouched for nobody. | Reading; a test with two emptied stores then failed. | An audit records exactly what a store holds. That also finds a disk that returns. |
| **A frozen or lost store held requests up again every 13 s,** for 2 to 3 s each time. Its connection broke, and the failed ping counted as an answer. | Reading; then measured with a store frozen for 50 s: four stalls before, one after. | Only an answer ends the silence. |

**The model** has three stores and three terms. Stores restart without limit, one at a time comes back with an empty or old disk, and
one update may be arbitrarily late. With the fix, Spin finds no error in its 94.6 million states (ten minutes, 4 GB; states are
stored as hashes, so a few may be missed). Without any one of six safeguards it finds one within 7.4 million. It does not cover a
second write within a term, updates that carry only changes, the bytes and their repair, more stores, or progress. A first model that had the
second write and granted leases one voter at a time had not finished at 16 million states, even with two terms.

For what the model leaves out, a test strikes five real stores with 16 seeded faults that overlap, and checks the clients' history.
Seeds 1 to 40 were linearizable (`COPIES_SEED=N cargo test --test store overlapping`). Seed 0 passed before the fixes too, so it is no
substitute for the model.

**A library still does not fit.** Of the 1,150 lines, a Raft library would replace the vote and the feed, about 350. Repair, placement and
leases would stay, and adapters and a rule for lost disks would come. The first fault is the price of that choice: it is a rule of Raft's that
had been argued away. Only one of the three faults lay in the part that a library would replace.

**Left as it is.** A store whose disk fails while its process lives is not routed around. A download that is under way from a store that falls silent
waits up to 13 s for its connection to break.
