# A hedge began a hung upload's patience again

Mended in 0.12.0.

- **Found by:** a developer (a model), when `every-upload-of-a-part-hangs` took 21 s under `--patience 10s`, where 20 is allowed.
- **Cause:** The hedge's bytes entered the buffers, which passed for progress. So it got a whole time limit, and the first try's silence was not counted as lost.
- **Fix:** Once the first try has been silent for the patience and its hedge for half a limit, the round fails, and all of the first try's silence counts.
- **Test:** `a_hedge_whose_bytes_only_enter_buffers_does_not_renew_the_patience`, in `crates/store/src/policy/tests.rs`.
