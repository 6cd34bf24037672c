# `deploy` put a lifecycle rule of the older form beside its own

- **Found by:** an independent tester (a model), in the code.
- **How it showed:** Somebody else's rule with `Prefix` was written back beside skysort's with `Filter` (measured, on moto). Users of S3 report
  that it refuses such a mix with "Filter element can only be used in Lifecycle V2", which would fail the deploy.
- **Cause:** The [fix that keeps others' rules](deploy-drops-bucket-tags.md) kept them as they were.
- **Fix:** Such a rule's prefix becomes a filter.
- **Test:** `test_a_rule_of_the_older_form_is_kept_in_the_newer` in `tests/interop/test_deploy.py`.
- **Cost:** None.
