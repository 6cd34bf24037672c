# Requests to scratch buckets named no owner

- **Found by:** an independent auditor (a model).
- **How it showed:** A resume with `--local` stored runs in the job's scratch buckets with the user's credentials (measured, on the stand-in). Whoever
  had taken the name of a deleted one, and let anyone write there, would have got records, and the driver's tickets (reasoned).
- **Cause:** Only `deploy` and the role's policy asked who owns a bucket. The role does not bind the driver or workers on the user's machine.
- **Fix:** The function's account, from its ARN, is kept with the buckets' names in the job's records and tasks. Every request to a scratch bucket has it in
  `x-amz-expected-bucket-owner`. [The SDK's reference](https://gem.sh/gems/aws-sdk-s3/v1.182.0/classes/Aws::S3::Types::HeadBucketRequest) says that S3 answers
  403 if the owner is another. INPUT and OUTPUT get no such header, since they may be another account's.
- **Test:** `buckets::every_request_to_a_scratch_bucket_names_its_owner`. It shows the header in the stand-in's log. The stand-in has one account,
  so no test shows the refusal.
- **Cost** (reasoned): One header, and a field with a default in the records. A job of an earlier version has no owner, so its `status`, `cancel` and
  `clean` name none. They store no records there.
- **Wrong guesses:** An earlier note had said that only a ticket could reach a stranger.
