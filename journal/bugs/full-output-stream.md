# A full disk or a closed terminal behind the output made commands panic

- **Found by:** three independent testers (models).
- **How it showed:** Exit 101 from `sort 2>log`, `status >file` and the rest.
- **Cause:** The print macros panic on any error but a broken pipe.
- **Fix:** The program has its own. Progress that cannot be printed is dropped; a result that cannot be printed gives exit 1.
- **Test:** `crates/cli/tests/jobs/full_streams.rs`.
- **Cost:** None.
