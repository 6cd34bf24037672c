# Limits that stay

The developers had listed these beside the bugs. Each was looked at again, to see whether it breaks a promise and whether it has a fix. Others of that list have their own files:
[a wrong record size](bugs/wrong-record-size.md), and [a dead name and the queue](bugs/one-name-or-no-queue.md).

An auditor (a model) that wrote none of this checked each row against the code and the docs, ran 0.4.0 where a row says "measured", and corrected six rows.

| limit | verdict |
| --- | --- |
| The only run of 1 TB on 1,000 machines did not finish. | Untested still: it needs real machines, and none were to be had. Since then the stand-in keeps two copies, and two faults of large fleets are mended ([one](bugs/stand-in-old-version-panics.md), [two](bugs/stand-in-large-table-elections.md)). The README claims 300 GB and no more. |
| The proof and `verify` cannot see the order of equal keys. | A record does not say where it stood in the input, so a check of the merge would have to sort the input again. A later change to a file [is noticed](bugs/equal-keys-swapped-in-a-result.md), except in plain fixed-width results of versions before 0.5.0. Stability is kept by the merge, and the one fault that was known to break it [is mended](bugs/blocks-change-places.md). The tests compare with a stable sort, byte for byte. |
| From one file to the next, `verify` compares 4 KiB of a key. | The command's page says so. The workers that write the files [compare whole keys](bugs/long-keys-between-files.md). |
| `verify --input` chooses and reads files as the sort did. | No fix: it is the same program. So the faults of choosing were mended one by one, and tables are judged by other engines in `tests/interop/`. |
| Whoever may invoke the function has its role's rights. | That is how Lambda works. A secret that a driver must show would be readable by the same people, from the function's settings. The role is confined to the deployed locations, and `docs/reference/aws.md` warns of it. |
| The scratch buckets' names can be foreseen. | `deploy` asks S3 to confirm each bucket's owner, and the role's grant has the condition `s3:ResourceAccount`. [AWS describes that key](https://aws.amazon.com/blogs/storage/limit-access-to-amazon-s3-buckets-owned-by-specific-aws-accounts/) for this very use. No test can apply a policy without AWS. If a bucket is deleted by hand and a stranger takes its name, workers on Lambda are denied it. The command's own requests [name the owner too](bugs/scratch-owner-not-named.md). |
| Phrases of the input stay in `_job/`. | They mostly lie beside a result that holds all of the input. A cancelled or failed job leaves them with no result, and under `--unique` they can come from dropped records. No page promises otherwise, and the manual says that they stay. |
| Checksums do not resist someone who can write to OUTPUT. | No fix: that person can write a manifest too. The checksum is valsort's on purpose. |
| The stand-in's members do not encrypt what they send each other. | It is a test rig, and its page says so. Encryption would be a new feature. |
| A job could not be resumed once scratch buckets had been removed. | The page was out of date: homes let it resume while one is left, and it makes again only what was lost. `a_job_resumes_on_the_buckets_that_are_left` in `crates/cli/tests/jobs/lost_bucket.rs` shows it. With none left it fails and names a bucket, and it finishes once they have been made anew (measured). What has expired or been deleted must be made again by any design. |
| Lines of `,,"` are read to the file's end for each boundary. | **It can stop a job,** if one worker cannot read the rest of the file within its time limit. With 32 MB of such lines, links of 2 MiB/s and a timeout of 10 s, no run was stored. After 226 s, under `--patience 30s`, the job gave up with "16 workers failed at the same piece of work", which does not name the file. With `,,x` it finished in 50 s (measured). Nothing wrong is committed. Locally it costs time: 11 s for 128 MB, where 2 s were planned (measured). |
| Keys of 100 kB limit the input, and a gzip file must fit one worker's time. | Each ends in an error that names the limit, with nothing committed (measured). Gzip cannot be read from the middle. A worker could store its decoder's state for the next, which would be a new feature. |
