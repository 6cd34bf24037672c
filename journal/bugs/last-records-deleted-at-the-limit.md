# Stopping at the cost limit deleted last records unread

- **Found by:** the job test `the_cost_limit_holds_when_replies_are_lost`, which failed now and then on a busy machine.
- **How it showed:** `status` gave 6.6 of 7.4 GB-seconds. With a lower limit, one run in eight gave 3.6 of 6.7, and four of eight sorters had neither a record nor an entry (measured).
- **Cause:** A driver stops its workers by deleting their records, and a running worker then writes its last one anew. But one that had just ended could not. With its reply lost, that record was all that showed its cost.
- **Fix:** If no reply can come, the driver reads the record first, takes it in, and deletes it only if its worker has not ended. The session keeps what a deleted record said.
- **Test:** `stopping_at_the_limit_deletes_no_last_record_unread` in `crates/sim/src/laptop/tests/bill.rs`. Its worst case went from 8% of the truth to 95% (simulated).
- **Cost (reasoned):** One read for each such worker, which is stopped one round trip later. A worker that ends within that round trip is billed from the record before, and the bill is called an estimate.
- **Wrong guess:** That a busy machine made the time after a worker's last record long. In all other runs the bill was within 1%.

## Workers that end within that round trip

An auditor (a model) saw that the test allowed 12.5% for them. Workers keep step, so all eight could end there, and the bill was 92% of the truth (simulated).
Now a worker that at its pace will end within two records is read again, up to three times, before it is stopped. The test allows 5%, and has two more sizes of job, since the first no longer met that moment.
A worker that has no allowance and stalls just before its end is stopped up to 9 s later (reasoned).
