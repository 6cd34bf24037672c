# Why a fleet answers 503 after one store is destroyed and another restarts

With three stores, one destroyed and a second restarted, the group's keys and all listings answer 503 until an empty store is started in
place of the first. Everything here is reasoned.

**It breaks no promise.** The stand-in promises to go on when one store fails, and never to answer wrongly. This is two of three, and
`docs/internals/local-cloud.md` gives both the result and the way on.

**No rule can safely go on.** Take stores A, B and C, and these two histories:

1. A and B acknowledge a write that C misses. A is destroyed, and B restarts with its disk.
2. The same, but B restarts with a backup from before the write.

In the second, B and C hold just what they would if the write had never been made. So a rule that lets two such stores elect a leader gives
404 for an acknowledged write, even if A was only cut off and still has it. The stand-in promises to survive a disk that is set back, and
nothing on a disk shows that it was. So a store that has restarted counts only once a leader has vouched for it, or when all voters take part.

To start an empty store is the operator's word that A's disk is gone. Only then is the best of the remaining disks the best that there is.

**A fix would need** a counter outside the disk that a restore cannot set back, or a weaker promise about old disks.

**Test.** `an_old_disk_brings_nothing_back_even_when_the_whole_fleet_restarts` in `crates/local-cloud/tests/store/copies/mod.rs` plays
the second history with every store restarted, and shows the 503 and the recovery.
