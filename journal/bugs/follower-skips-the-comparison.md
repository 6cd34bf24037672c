# A command took another driver's result without looking at its input

- **Found by:** independent testers (models).
- **How it showed:** A repeated `sort` of over 1,000 files, or any `resume`, exited 0 without a late file's records if the job was still running, or
  if the command's first cloud driver died.
- **Cause:** The comparison was left until the command led, which a follower never does. A successor guessed from the bulletin's progress that it had
  been made.
- **Fix:** The comparison is a debt of the command, and the bulletin records that it is paid. A follower makes it over its own link once it has seen
  the leader renew the lease, and at the latest before it takes a result. `--detach` does not return, and no relay ends in favour of its twin, before
  then.
- **What failed:** The first fix missed the twin, and one of the four scripts still showed the bug.
- **Test:** `a_command_that_follows_another_driver_names_a_new_file`, in `crates/sim/src/laptop/relay_tests/input.rs`, and the three beside it.
- **Cost:** A follower lists the input itself, which for millions of files takes minutes on a laptop (reasoned). The heir of a dead leader still has
  workers do it.
