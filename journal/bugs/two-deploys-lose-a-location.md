# Two deploys at once lost a location

- **Found by:** an independent tester (a model).
- **How it showed:** Both said "is up to date", and the role had one of the two.
- **Cause:** The policy was read when planning and overwritten later. IAM has no conditional write.
- **Fix:** The policy is read again just before the write, and after the wait of 10 s. If it is not the expected one the deploy plans again,
  four times at most.
- **Wrong guesses and what is left:** A write that is held up for over 10 s between its check and its arrival can still undo another.
  Without a conditional write that has no fix; repeating the lost deploy mends it. The same holds for a given role's tags.
  The late writer cannot restore what it has overwritten, since IAM keeps no earlier version of an inline policy. One policy for each location would never be
  overwritten, but a location's Deny depends on all the others (both reasoned, not built).
- **Test:** `test_two_deploys_at_once_keep_both_locations` in `tests/interop/test_deploy.py`. What is left is shown by
  `test_a_policy_that_is_held_up_on_its_way_undoes_no_other`, which is expected to fail.
- **Cost:** Two requests (reasoned).
