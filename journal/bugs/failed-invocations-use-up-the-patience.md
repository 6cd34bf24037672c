# Three seconds of Lambda's errors stopped a job

- **Found by:** an independent tester (a model).
- **How it showed:** Under `--workers 3 --patience 45s`, the sort failed after 46 s.
- **Cause:** An invocation that Lambda answers with 500 may have started, so it held its slot for a minute. No other try was made within the patience.
- **Fix:** If no record of it has come, it gives up its slot after half the patience.
- **Test:** `a_failed_invocation_does_not_hold_the_only_slot_for_all_the_patience`, in `crates/core/src/scheduler/tests/waiting.rs`.
- **Cost:** With a patience under two minutes, such a worker that did start, and froze before its first record, passes `--workers` sooner.
