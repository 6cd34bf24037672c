# A damaged or misread control record passed for Ctrl-C

- **Found by:** an independent tester (a model).
- **How it showed:** Four seconds of misreads sent both drivers of a detached job away, with no error. Under lasting damage a `sort` opened one relay after another for ever, and passed `--max-cost`.
- **Cause:** Any reading that did not parse counted as "no record", which tells drivers to leave and commands to begin again.
- **Fix:** The control record and the bulletin are sound, absent or damaged, and damaged only if many readings agree. Readings that disagree are an outage, and are waited out. A command replaces a damaged control record up to six times in a row within its patience, and then fails with the cause.
- **Rejected:** Reading the control record back after each write, which delays every start.
- **What is left:** The other callers of `read_if_sound` still take an unreadable record for none. Without a list of files or receipts the work is done again, and without a lease or a standby's record another driver steps in. Without a session the bill can be short.
- **Test:** `test_a_sort_ends_while_its_control_record_cannot_be_read_and_goes_on_once_it_can` and `test_misreads_of_the_control_record_send_no_driver_of_a_detached_job_away`, in `tests/interop/test_unreadable_records.py`.
- **Cost:** None for a calm job, which makes the same requests.
