# A late repair wrote over a part that had been checked and committed

Before the commit, a repair now [takes a new name](../editions-of-a-part.md). After it, a repair [goes through an upload that others abort](late-mending-lands-on-a-sound-part.md). This page has the attempts before those.

- **Found by:** two independent testers (models), one from the code and one on the real program.
- **How it showed:** The store kept a part damaged, and two tries mended it. The later one landed after the other's read, and was kept damaged too. With every worker invoked twice and 45% of the parts' writes damaged, 2 of 3 jobs were wrong at exit 0.
- **Cause:** A mended part has the ETag of the damaged one. So `If-Match` stops no late write, and one write's receipt fits any other.
- **Fix:** A repair reads the part just before it writes, and leaves a sound one. Of the workers that made a part, only the one that stored it writes it again. That one goes on until it has read it back whole, up to 20 times, and none of its writes is hedged. Measured: 3 of 3 of those jobs are right.
- **Two holes in that fix,** which a third tester (a model) found: A repair that was told to stop gave up a write whose reply was lost, and never read it; that came with the fix. And a worker whose rewrite the store lost left the part to a driver that had gone. Now a repair's write is never abandoned, and a rewrite that is lost is made again. `a_worker_that_is_told_to_stop_sees_its_repair_through` and `a_lost_write_is_made_again_only_if_it_took_the_place_of_a_part` were seen to fail without that. Measured: with lost replies too, 10 of 10 jobs are right, where the tester had 7 of 10.
- **What remains:** A write that is held up on its way until after the commit still lands. It has the right bytes, so it harms only if the store damages it too and its worker does not live to read it. The tester's script does just that, and still shows it. `nor_does_one_whose_write_is_held_up` is expected to fail.
- **What the rewrite costs:** A fourth tester (a model) emptied OUTPUT while a rewrite was being read back, and the part came back. That is one more way to the known issue of late parts in an emptied OUTPUT. The fix stays, since without it a committed part could be lost.
- **Ways not taken:** A conditional delete before the write: if that is late, it loses the part for certain. A new name for each repair: the committed manifest fixes the names. A multipart upload would change the ETag once, but a second repair brings an earlier one back.
- **A second attempt:** The write has `If-Match` and a CRC-32 already, so damage on its way is refused. What is left is a store that accepts the right bytes and keeps others.
  To stop the late write, the mended part needs another ETag, which is all that a write's condition can name. Measured on MinIO, with the same bytes:

  | the part is mended by | its ETag | a late write |
  | --- | --- | --- |
  | a write with other metadata, or another kind of checksum | the same | lands |
  | a copy onto itself | the same | lands |
  | a multipart upload | another | is refused |
  | a second multipart upload | that of the first | lands, unless its upload has been aborted |

  So no single write can be made safe. One protocol could: a repair opens a multipart upload before it looks at the part, and the commit aborts all open uploads before its last reading.
  It was not built. It needs multipart uploads in the client and the simulator, two more permissions in every role, and a way to expire the uploads of killed workers, which are billed.
- **A third attempt,** in which no repair writes over the part itself: first a placeholder replaces the damaged part, and then the repair replaces the placeholder, each under `If-Match`.
  Measured on MinIO: a late repair is then refused, but a late placeholder lands on the mended part and destroys it. That takes one fault, where the bug takes three, so it was not built.
  Any order of single writes has this flaw. The first can name only the damaged part's ETag, and the mended part has that ETag again.
  Measured too: MinIO refuses a write whose bytes do not fit its CRC-32.
- **Test:** `a_late_repair_does_not_write_over_a_part_that_has_been_mended` and `a_worker_does_not_soon_give_up_on_a_part_that_it_has_written` in `crates/cli/tests/jobs/read_back.rs`, `only_the_worker_that_has_stored_a_part_writes_it_again` in `crates/engine/src/commit/read_back.rs`, and `nor_does_the_mending_of_a_cell` in `crates/engine/src/store/policy/tests.rs`. Each was seen to fail with a part of the fix taken out.
- **Cost:** Reasoned: one more read of a part that is repaired, and a repair whose upload stalls waits for its time limit.
- **Checked** by an [auditor](../checking-the-changed-tests.md#changes-since-050) (a model), by reading: Agreed that no write over a part can be made safe. One way is not weighed above: never to write over a part, and to fail the job instead.
  That is safe for the data, but one part that the store keeps damaged would then cost the whole job. No fix is left that is small and also lets such a job finish.
