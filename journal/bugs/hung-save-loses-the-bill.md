# One hung upload of the session lost the bill

- **Found by:** an independent tester (a model).
- **How it showed:** After one hung save in a job's last 20 s, `status` and `report` gave 4% of the GB-seconds, for good (measured).
- **Cause:** Saves go one after another, so the hung one held up the closing save. The clean-up did not look whether that had succeeded, and deleted the workers' records, which were the only other copy.
- **Fix:** A save that outlasts the closing patience is given up. The closed rows then go into a page of their own before any record is deleted, where a save that lands late cannot write over them.
- **Test:** `one_hung_upload_of_the_session_does_not_lose_the_bill` in `crates/sim/src/laptop/tests/bill.rs`. The tester's script now gives 100% (measured).
- **Cost:** One more write, and only after such a fault. If it fails too, the intermediates stay for `clean` (reasoned).
