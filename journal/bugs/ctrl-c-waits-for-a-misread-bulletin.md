# Ctrl-C waited for a misread bulletin

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** While every read of the bulletin was wrong, Ctrl-C took 30 to 45 s (measured), and the command then said that the store had not answered.
- **Cause:** [An earlier fix](unreadable-control-record.md) reads a misread bulletin again for all the patience. An interrupted command did so too, both before and after it withdrew from the relay.
- **Fix:** An interrupted command takes a misread bulletin for a damaged one. It needs only the control record to stop the relay.
- **Test:** `test_ctrl_c_does_not_wait_for_a_bulletin_that_is_misread`, in `tests/interop/test_unreadable_records.py`.
- **Cost:** Such a command does not wait for its driver's last words.
