# `gen`, `jobs` and `cancel` took twice their patience

- **Found by:** an independent tester (a model).
- **How it showed:** With the link cut and `--patience 30s`, they ended after 59 to 64 s; `cancel` only in a versioned bucket.
- **Cause:** Each first spent a whole patience on a request that it could do without: `gen` on a look at what a lost worker had stored, `jobs` on a job's status, and `cancel` on deleting old versions of the sessions.
- **Fix:** A command that has no lease gives such a look 5 s. After an outage at a job's OUTPUT, `jobs` goes on only if the queue answers within 5 s. Old versions are deleted beside the clean-up, and not before it. Measured with the tester's script: 30 to 35 s.
- **Test:** `a_command_without_a_lease_does_not_spend_its_patience_on_a_peek` in `crates/engine/src/driver/run/reads.rs`, and `the_list_of_jobs_outwaits_an_outage_only_once` in `crates/cli/tests/jobs/queue.rs`. For `cancel`, `a_cancel_does_not_wait_for_old_sessions_to_go_before_it_cleans_up` in `crates/cli/tests/jobs/buckets.rs`. Those of `gen` and `cancel` were seen to fail without their fixes.
- **Cost:** Reasoned: on a slow store, `gen` may make a file a second time.
