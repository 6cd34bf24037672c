# A store on another fleet's folder had its objects erased, and was sent uploads

- **Found by:** an independent tester (a model).
- **How it showed:** Two stores of five were started on another fleet's folders. The leader removed every blob there that was over 30 minutes old,
  and 8 of that fleet's 60 objects gave 503 for good. The two also counted as holders, so 8 of 60 new objects were lost when they were
  emptied, as the message advised (measured).
- **Cause:** The [earlier fix](stand-in-folder-of-another-fleet.md) compared lineages only in votes and updates, and not in the calls about
  blobs. A store with no vote recorded no lineage at all.
- **Fix:** A leader names its term when it examines a store or asks for its inventory. A store whose folder is foreign to that term says so,
  and refuses every call about blobs. Until that first call it cannot know, so an upload's entry carries the stamps of its holders, and the leader
  refuses a foreign one. A store with no vote records the lineage at its first audit, in a field that its journal already had.
- **Not chosen:** To take no upload until a leader has called. After every restart of a sound fleet, that would answer 503 where a request now waits.
- **Tests:** `a_folder_of_another_fleet_keeps_its_blobs_and_holds_no_copies` and `so_it_is_on_a_store_that_has_no_vote` in
  `crates/local-cloud/tests/store/copies/disks.rs`. Both fail without the fix.
- **What is left** (reasoned): A folder of a store with no vote that 0.5.0 or earlier wrote names no fleet, so the first one that it joins takes it.
- **Cost:** The calls between members have changed; they already needed one version. An upload that reaches the odd store before the leader does gets 503.
