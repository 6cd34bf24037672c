# The drivers' role could destroy versions under any folder `part-*`

- **Found by:** a reviewer (a model), by reading.
- **How it showed:** `out/part-time/a.csv` matched the pattern for parts.
- **Cause:** IAM's `*` crosses slashes.
- **Fix:** The pattern has the widths of a job's id and a cell's number. A second one, for partitions, added nothing and is gone. The right to list uploads is on a bucket, and the manual now says what it shows.
- **Test:** `test_a_lone_function_gains_the_others_and_undeploy_removes_all` has the exact grants.
- **Cost:** None.
