# Slips in the fixes of the relay

- **Found by:** an independent tester (a model), who was asked to break them. None was released.
- **How it showed:** `wait` on a finished job needed Lambda. A command that was following dropped a later command's lower limit, and a refused command
  lowered it. A detached job with a small limit died in an outage or a freeze of 30 s. The fifth of six sorts that detached together was refused. A
  job stayed without its standby after the quota had room again.
- **Cause:** Each fix had been tried with two commands, or with a watcher, and not with three or with none.
- **Fix:** A job that has ended needs no function until it needs a worker. Followers take later limits from the sessions, and a limit is passed on
  only after the comparison. Detached drivers spend up to half of what is left on an outage. A relay keeps one driver until drivers take three
  quarters of the quota.
- **Test:** `a_finished_result_is_given_with_no_function`, `it_also_holds_for_a_command_that_was_following`,
  `a_command_that_is_refused_lowers_no_limit`, `a_detached_job_that_can_afford_it_outlasts_an_outage_or_a_freeze`,
  `six_long_jobs_that_detach_together_all_commit` and `a_standby_stays_away_only_while_the_quota_holds_its_job_back`.
- **Cost:** Sorts that start together can leave their workers a quarter of the quota.

Two more came later. A lone job moved to its laptop because strangers had filled the quota, which it now does only with no queue to tell
(`a_starved_job_stays_in_the_cloud_if_the_queue_shows_room`). And `sort` failed for want of a second write of `_SUCCESS`, which it now looks for first
(`a_sort_whose_marker_is_stored_succeeds_although_no_more_can_be_written`).
