# Of two deploys at once, one undid the other's settings, or failed

- **Found by:** an independent tester (a model).
- **How it showed:** `deploy --memory 1GiB` beside `deploy --scratch-buckets 4` left 2 scratch buckets on offer, both with exit 0. Of two first
  deploys, one failed with EntityAlreadyExists (measured, on moto).
- **Cause:** Every update writes the role, the memory and all variables, as they were when the deploy was planned.
- **Fix:** Before each update, and before it deletes a scratch bucket, a deploy reads the function. If those three are not what it last read or
  wrote, it plans again. So it does if the role or the function that it creates exists.
- **A second fix:** An update that was held up between that read and its arrival still undid another. Now it carries the `RevisionId` of that read, which AWS's
  reference gives as the way to change only a function that has not changed since. Lambda changes the id again as an update finishes
  ([a report](https://github.com/aws/aws-sdk/issues/377)), so no id is kept from an earlier step, and a refusal only leads to another read and another try.
- **Test:** `test_a_deploy_keeps_the_settings_of_one_that_overtakes_it`, `test_of_two_first_deploys_both_succeed`, `test_settings_that_are_held_up_on_their_way_undo_no_others`
  (which fails with 0.5.0, measured) and `test_a_revision_that_is_out_of_date_stops_no_lone_deploy` in `tests/interop/test_deploy.py`. moto has no revisions of a function, so the
  last two add them in a proxy. None of this has run against AWS.
- **Cost:** One read for each update or deletion. After a lost reply to an update, the deploy plans again (both reasoned).
