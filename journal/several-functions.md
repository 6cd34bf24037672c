# Several functions for the workers

## The problem

Lambda gives a function 1,000 new workers at once, and then 100 a second. So the last of 2,000 sorters started 10 s late. The wait came again whenever a pass took workers
of another size, and the planner therefore kept sizes that were too large. The limit is for each function, and the quota for the account.

## Options

| option | verdict |
| --- | --- |
| one function, with a version for each size | as it was. AWS does not say that versions scale apart, so the stand-in and the simulator count them together |
| **several functions that are alike** | built (59de9fc8, dd6755aa). An invocation goes to the one that runs the fewest workers of its size, so that none starts a new worker while another has a warm one |
| provisioned concurrency | not built: it costs money while idle |

## How many

Clicks under `--kill 1% --slow 1%`, with a quota of 2,000 and a cloud driver. Simulated with `--functions N` and seeds 1 and 2, just before 6e26a775:

| functions | 100 GB | 1 TB | 10 TB |
| --- | --- | --- | --- |
| 1 | 10.6 and 10.9 s | 28.0 and 31.0 s | 172.1 and 172.2 s, $5.07 |
| 2 | 10.3 and 11.0 s | 28.0 and 29.2 s | 169.4 and 170.4 s, $4.58 |
| **4** | 11.0 and 11.7 s | 28.0 and 29.2 s | 168.0 and 168.4 s, $4.58 |
| 8 | 10.6 and 12.2 s | 28.0 and 29.2 s | 168.2 and 169.3 s, $4.57 |

`deploy` makes one for each 500 of the quota. The guess was that small jobs would gain most. They gain nothing, since 100 GB takes under 1,000 workers.
The large job gains 4 s, and also a tenth of its price. With the planner as it was before [larger cells](where-the-cents-go.md), four functions made that job $0.11 dearer.

With that earlier planner, 10 TB on a quota of 10,000 took 110 to 115 s and $6.70 on one function, and 105 to 122 s and $8.18 on twenty (three seeds). That was not run again.

The stand-in has the same functions, but no run of real processes has compared one with several.

## How they are deployed

- Jobs name only the first function, whose variables offer the others. It withdraws that offer while they change, so a new job meets no two versions of the worker.
- The drivers have a role of their own. One role would be less to manage, but then each worker, which parses the input, could invoke functions (reasoned, not built).
- That role at first could delete old versions only of records and intermediates. A driver also removes the parts of a job that fails, so in a versioned bucket those would have stayed.
  Reading the driver's deletions found this. No test runs a driver under the policy.
- Credentials that were set up for one function still deploy: they get the first alone, and the laptop drives.
