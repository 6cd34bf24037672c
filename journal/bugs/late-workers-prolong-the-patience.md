# Workers that started after the patience had run out prolonged it

- **Found by:** the project's checker, in `one-step-always-gets-errors` on a very busy machine.
- **How it showed (measured):** With every request for a merged cell failing, `sort --patience 10s` stopped after 22 s without progress.
- **Cause:** The first workers gave up after 13 s. That counted only once the driver had looked for their cells, which took 5 s in the same outage. Meanwhile their slots went to cells that nobody had tried,
  and to halves of other spans. A first attempt is waited for, since its cell may be long, and these took 7 s more to report the error.
- **Fix:** A worker that reports an outage counts at once. And once an error has outlasted the patience, no worker that starts later is waited for.
- **Test:** `workers_that_start_after_the_patience_has_run_out_do_not_prolong_it` in `crates/core/src/scheduler/tests/waiting.rs`.
- **Cost (reasoned):** A job whose outage ends just after its patience has run out is less often saved by a later worker. It can be resumed.
