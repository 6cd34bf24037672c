# A lost reply ended `deploy` or `undeploy` with an error

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** When the reply to CreateAlias or DeleteBucket was lost, the command exited 1, and had to be repeated (measured, on moto).
- **Cause:** The SDK sent the request again, and the answer that it had been done already was taken for a refusal.
- **Fix:** An alias that exists and names the right version counts as made. A bucket or an alias that is gone counts as deleted.
- **Test:** `test_a_lost_reply_to_the_making_or_deleting_of_an_alias_stops_no_deploy` and `test_a_lost_reply_to_the_deleting_of_a_bucket_stops_no_undeploy` in
  `tests/interop/test_deploy.py`.
- **Cost** (reasoned): One more read after such a conflict.
