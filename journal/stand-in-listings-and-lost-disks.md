# One index gives the stand-in's fleet cheap listings and exposes lost disks

A fleet of more than 128 stores now has [several indexes](stand-in-several-indexes.md). All this is now the case of `--copies 1`:
see [copies](stand-in-copies.md).

## The problem

Keys hash to shards, so that objects spread evenly and one shard decides each conditional write. That scatters
neighbouring keys, while the driver lists short ranges often. And a shard that returns with an empty or old disk cannot
tell by itself: it would call a stored object absent, and let it be created twice.

## Options

Only the last was built. The others were set aside on paper.

| option | why not, or why |
| --- | --- |
| ask every shard and merge | 1,000 calls for each listing at 1,000 shards, and one shard down fails every listing |
| keep each folder's records on one shard | a stage's runs share a folder, so one process would see every read of that stage |
| an index of hints, with shards asked about doubtful names | two more calls for each write, and still nothing exposes an old disk |
| **shards report their journal to one index before they acknowledge** | a listing is one call, reads never touch the index, and the version in each report exposes an old disk |

The index holds names in memory and asks the shards for them again after a restart. It keeps on disk only each shard's
highest version. The first shard shares a disk with the index, so the second store is its witness.

The price is that all writes and listings answer 503 while the first store is down. To a job that is an outage, which it
has to survive anyway. Objects have one copy, since disk limits the size of a run.

`--declare-lost` drops all that an old disk holds. Keeping it would bring back deleted and replaced objects.

## Rate limits

A cold bucket has one limit, and no process may see every request. Leasing tokens to fronts fits badly: 1,000 fronts get
5.5 reads a second each, and a merger wants a hundred at once. So a limit is cut into up to 16 token buckets on different
stores, and each request picks one at random.

## Measured

128 members as processes on one shared 32-core machine, on tmpfs, so this says nothing about power cuts. One run.

- Eight writers made conditional PUTs while members were killed with SIGKILL and restarted eight times, the first two
  stores twice each. All 1,760 acknowledged objects were listed and read back intact, and 445 PUTs got 503.
- A listing of 20 keys took a median of 1.4 ms in the request log, with no latency injected.
- Under a limit of 3,200 reads a second, 19,200 reads from all members, retried every 300 ms, passed at 2,750 a second,
  counting the last retries' wait.

## What went wrong

The short-page fault could return an empty page at any point. Two in a row repeat the continuation token, and the AWS
SDK's paginator takes that for the end: a test listed 3 of 19 keys. Now only a first page can be empty.
