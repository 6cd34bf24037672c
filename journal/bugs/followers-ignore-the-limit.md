# A second command's drivers, and its `--max-cost`, were under no limit

- **Found by:** an independent tester (a model).
- **How it showed:** Six `sort --detach` cost 2.5 times their limit. `resume --max-cost` watched a running job pass its limit, and exited 0.
- **Cause:** A detached relay never ended in favour of its twin. A follower judged no limit, and told the leader of none.
- **Fix:** A detached relay ends once it has seen a detached twin live. A follower leaves at its limit. A command writes its lower limit into the
  job's briefs, and into the lease if a laptop leads.
- **Test:** `it_holds_however_often_the_job_is_detached`, `that_of_a_later_command_stops_the_job_whoever_leads`, in
  `crates/sim/src/laptop/relay_tests/cost.rs`.
  An older test had a second sort keep its driver because its limit was lower. Those two are now twins, which
  `a_second_sort_whose_lower_limit_the_first_takes_on_keeps_no_driver` shows, so that test's sorts differ in their patience instead.
- **Cost:** A lower limit costs one handover, and stops the earlier command too.
