# Several commands pass `--max-cost` in an outage

- **Found by:** an independent tester (a model), in a recorded history.
- **How it showed** (measured): The same `sort` ran six times at once, and the store was out for 50 s. The job spent 131 to 147% of its limit, where one sort spent 61%. One history with killed drivers and no outage spent 112%.
- **Cause** (a guess): Each command's cloud drivers wait out the outage, and none keeps back enough for the others.
- **Fix:** [All commands share one relay](../one-relay-for-each-output.md), and the limit is the job's.
