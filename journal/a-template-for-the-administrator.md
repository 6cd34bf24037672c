# A price before any rights, and a template for the administrator

At 73652c9e an analyst could not get a price without a role, a function and 16 buckets, and an administrator could not review those before
they were made. Nothing here ran on AWS. The template passes cfn-lint, and a test compares each of its properties with what `deploy` makes in moto.

## The dry run

| option (reasoned, not built, but for the last) | verdict |
| --- | --- |
| A flag such as `--assume-default` | The first-day user is the one who does not know it. |
| Assume only if the function is missing | Someone with no rights gets 403, and not 404. |
| Assume whenever looking the function up ends in a `setup` error, and print that error | Chosen. An outage still fails, as it says nothing of the function. |

The memory and the time limit are the constants that `deploy` uses. The quota is a guess: a new account may have 10, and the note says 1,000.
A wrong guess on the way: a dry run seemed to need no worker, but one lists an input of over 1,000 files. The assumed fleet refuses at once, and
the driver lists by itself, as it does in an outage.

## The template

It is the plan of `deploy`, made without looking at the deployment, and each change becomes a resource. The `match` is exhaustive, so a new kind
of change does not compile until the template knows it. Reading the existing deployment would have needed the rights that the user lacks, and
given a difference where CloudFormation wants the whole.

**Memory sizes are the miss.** A version is a snapshot of the function, so `deploy` takes the function through each size. CloudFormation holds one state.

| option (reasoned, not built, but for the last) | verdict |
| --- | --- |
| A custom resource that publishes the versions | A second function with the right to rewrite the first, and `sizes.rs` again in Python. |
| A function for each size | The driver, reserved concurrency and `deploy` would all have to change. It is the way if deployments get several functions anyway. |
| One size, and a later `deploy` adds the others | Chosen. Names and tags are the same, so `deploy` takes the stack for its own. What one size costs was not measured. |

Three smaller choices:

- The worker's key is in the template, with its version, and is no parameter. `aws cloudformation deploy` keeps a parameter's earlier value, so an upgrade would have kept the old worker.
- The buckets' names hash the account and the region, so rules refuse the template elsewhere.
- CloudFormation replaces `{{resolve:…}}` in any string. A location that holds it is refused.

## Tags and the boundary

Both are given when a role or a function is created, since an organisation's policy can refuse a creation without them. On an existing role the boundary
is set before the policy, for the same reason. A bucket that is added later takes the function's tags, so nobody has to repeat them.

## Two mismatches with AWS

- S3 can answer `NoSuchBucket` to a setting of a new bucket, and IAM `NoSuchEntity` to a policy for a new role. Both stopped a first deploy (measured with a proxy
  in front of moto). They are now repeated, except in a deletion, where they mean success.
- Scratch buckets copied the output's KMS rule, with or without a bucket key. Without one, every read is a billed call of KMS. They now always have one.
  AWS supports none under dual-layer encryption, and weakening that was not ours to choose, so it stays as it is.
