# A refused sort left its standby's first record

- **Found by:** CI, in `bad-input-costs-nothing` under a cloud driver. 0.9.0 has it.
- **How it showed:** `_job/relay-ID.standby.json` was in OUTPUT after `sort` had refused its input and deleted the relay's records.
- **Cause:** The standby's first write creates that record, and can land after the deletion. The standby deleted it again only if it saw the brief gone, and did not wait for its own write first.
  If it saw the relay's end in the bulletin, it just left.
- **Fix:** A standby that leaves before its second write waits up to 4 s for the first. It then deletes the record if the brief is gone. Its later writes are conditional, and create nothing.
- **Wrong guess:** That this was all. A slow write gets a second try beside it, which landed later still. The first write now gets none.
- **Limits:** The record can be there for about a second after `sort` has ended. It stays if that standby is killed, or the write is held up for longer. It is in no command's way, and the next relay there deletes it.
  `so_it_does_however_late_that_lands` is expected to fail.
- **Not built:** The laptop could create the record beside the brief, so that no driver ever does. That changes what a record's presence means to every reader, for a file of 300 bytes.
- **Test:** `a_standby_whose_first_record_lands_after_a_refusal_removes_it`, in `crates/sim/src/laptop/relay_tests/stopping.rs`. The tests of `crates/cli/tests/jobs/bad_input.rs` play under a cloud driver again.
  They, and others that compare OUTPUT, first wait until the functions have ended.
