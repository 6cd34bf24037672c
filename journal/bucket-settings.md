# Buckets that are not plain

Versioning, Requester Pays and encryption policies each made 11ae44f fail or overspend. Each could have been an option. None is,
because the user often does not know how the bucket is set up. Nothing here was measured; the rejected options were not built.

| setting | chosen | rejected |
| --- | --- | --- |
| Requester Pays | Always send the header. Other buckets ignore it, and every request is in the reported bill anyway. | Sending it after a 403: every worker would pay a round trip to learn it. |
| Versioning | Notice a version id in any reply. Then list and delete versions, under `_work/` only. | GetBucketVersioning: one more request and permission for everyone. A lifecycle rule: it changes the user's bucket, and takes a day. |
| Encryption header | After a denial, ask for the bucket's default and name that. If it is `AES256` and is denied, name `aws:kms`. | Trying `AES256` first: a policy that only wants some header would accept it, and the result would lose the bucket's KMS key. |

Each invocation learns the encryption header anew, at the price of one or two denied writes and one GetBucketEncryption. That last
request is not counted in the bill.

## Scratch buckets

- Names are a hash of account, region and function, since those do not fit in 63 characters. Anyone could make a bucket that
  matches the policy's wildcard, so the policy also demands that the bucket be in this account.
- A bucket gets its tag last. One that is empty and untagged is an interrupted `deploy`, and is finished.
- Only names under one job's own `_work/JOB/` are sent to scratch buckets. With the shorter prefix `_work/`, a clean-up of one
  output could have deleted other outputs' intermediates.
- A scratch bucket that has been deleted reads as empty. Otherwise `undeploy` would leave jobs that cannot be cancelled.

## Memory sizes

A version is a snapshot, so the function must pass through each size. An interrupted `deploy` would leave it at 384 MiB, and the
next one would keep that as "unchanged". So during an update a variable holds the memory that was meant, and no sizes are offered.
The other option was a function for each size. It was not built: reserved concurrency and the user's permissions would have to be
repeated for each.
