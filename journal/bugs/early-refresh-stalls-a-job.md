# A failing STS stalled a job whose keys were still good

- **Found by:** an independent tester (a model), as a regression of [the wait for a failing source](failing-credential-process.md).
- **How it showed:** With keys that had five minutes left, an STS that answered 503 and a patience of 60 s, three of six jobs took 56 to 61 s. Version 0.4.0
  took 12 s (measured).
- **Cause:** The SDK's cache refreshes keys ahead of need, inside one of the job's requests, and the source waited there.
- **Fix:** A refresh that fails within the cache's window for early refreshes is not waited for, until 100 s before the keys expire. The cache asks again
  before that expiry. A refresh before the window follows a service's refusal of the keys, and is still waited for.
  The same jobs now take 12 to 14 s (measured).
- **Test:** `aws::source::tests::a_failure_is_not_waited_for_while_the_keys_are_good`.
- **Cost** (reasoned): The window's three lengths are the SDK's, and are repeated here. If a service refuses keys within the window while their source fails too,
  the job stops, and can be resumed.
- **Wrong guesses:** To wait only near the expiry would not cover keys that the store takes for expired by its own clock.
