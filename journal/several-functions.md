# Several worker functions, and one for drivers

Lambda starts 1,000 workers of one function at once, and 1,000 more every 10 s. A job on a larger quota waits for that, at its start and
again when it turns to workers of another size. The limit is for each function, so `deploy` makes one for each 500 of the quota.

## What they gain

These are simulated, one run each, at the commit "Deploy several worker functions, and one for drivers", by
`skysort simulate --keys clickstream --size SIZE --concurrency QUOTA --functions N`.

| size | quota | one function | two | one for each 500 |
| --- | --- | --- | --- | --- |
| 1 TB | 2,000 | 27.8 s, $1.02 | 30.5 s, $1.01 | 30.5 s, $1.01 |
| 10 TB | 2,000 | 174.4 s, $4.91 | 168.6 s, $4.52 | 168.0 s, $4.52 |
| 10 TB | 10,000 | 102.4 s, $6.78 | not run | 121.4 s, $8.74 |

So they help the middle job a little, and the other two are slower with them. In the last the planner takes 8,237 workers in place of 6,864,
and the job costs 29% more. Why those are no faster was not found. Nor do these runs show that one for each 500 beats one for each 1,000.

## How they are deployed

- Jobs name only the first function, whose variables offer the others. It withdraws that offer while they change, so a new job meets no two versions of the worker.
- The drivers have a role of their own. One role would be less to manage, but then each worker, which parses the input, could invoke functions (reasoned, not built).
- That role at first could delete old versions only of records and intermediates. A driver also removes the parts of a job that fails, so in a versioned bucket those would have stayed.
  Reading the driver's deletions found this. No test runs a driver under the policy.
- Credentials that were set up for one function still deploy: they get the first alone, and the laptop drives.
