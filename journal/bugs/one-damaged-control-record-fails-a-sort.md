# One damaged control record failed a sort

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** A `sort` failed at once, where 0.11.0 had opened another relay.
- **Cause:** A driver that was beginning its job reported the damage as the job's end.
- **Fix:** It stops as it does for Ctrl-C, and the command decides.
- **Test:** `test_a_sort_goes_on_after_its_control_record_is_damaged_once`, in `tests/interop/test_unreadable_records.py`.
- **Cost:** None.
