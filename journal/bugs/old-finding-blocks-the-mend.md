# Damage from before the commit kept a lost part from being made again

- **Found by:** an independent tester (a model), in 8 of 200 random runs. 0.8.0 has it too.
- **How it showed:** A part was repaired, and the job committed its later edition. The driver died before `_SUCCESS`, that edition was lost, and the worker that made it again was killed.
  Every `sort` then failed with "came out otherwise than the manifest lists it", and the part stayed lost.
- **Cause:** A driver [takes over earlier findings](each-driver-repairs-a-part-again.md) whose repair is not in the store. That of the first edition seemed never to have been repaired, since the commit deletes superseded editions.
  So the repair was sent to a name that the manifest does not list, and the worker rightly refused it.
- **Fix:** Once the editions are fixed, only a finding about a committed edition counts. Without one, the part is read.
- **Test:** `test_damage_from_before_the_commit_does_not_mislead_a_later_repair` in `tests/interop/test_late_writes.py`.
- **Cost:** One more reading of such a part.
