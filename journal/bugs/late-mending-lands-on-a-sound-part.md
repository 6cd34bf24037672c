# A late write that mended a committed part could land on the sound one

## The problem

An ETag says what the store has received. So a part that it keeps damaged has the ETag of the mended one, and `If-Match` held again once the part was sound.
Measured on the stand-in: a repair's write is held in a proxy, its worker is killed, and another `sort` mends the part and succeeds. The write then lands, the store damages it, and `verify` fails.
[Three attempts](late-repair-overwrites-a-part.md) had shown that no order of single writes is safe.

## The rule

A part is replaced only by completing a multipart upload, since anyone can abort one. Whoever reads a committed part, to replace it or to vouch for it, first aborts the other uploads of its name (`store/src/claim.rs`).

A mender opens its upload, aborts the others, reads the part, and completes the upload only if the part is damaged. Of two that overlap, one has been aborted or has landed before the other reads.
So a write lands only on bytes that its own worker found damaged. The files of bad rows are mended in the same way. A missing part is still simply created.

## Options

All but the chosen one were reasoned, not built.

| option | verdict |
| --- | --- |
| Only the driver aborts the uploads, before its last check | Two workers can open theirs after that, and the second can land after the check. |
| Copy the part from a staged object, and delete that as the fence | It needs no new permission, but a copy that has begun outlives its source. A bucket that enforces conditional writes refuses copies, by S3's guide. |
| A new edition, and a rewritten manifest and outcome | Readers and the outcome's CRC rely on a manifest that never changes. |
| Fail, and have the user delete the part | Safe, but a job that can finish would stop. |
| **Each mender aborts the others** | |

## What it costs

- Reasoned: about seven more requests for a part that is mended, and one listing for a committed part that is read or a file of bad rows that is stored. Other jobs make the same requests as before.
- Workers need `s3:AbortMultipartUpload` on outputs, and `s3:ListBucketMultipartUploads` on their buckets.
- Two menders can abort each other. The loser waits for a random multiple of its round.
- A worker that is killed just after it has opened an upload, when the job has ended, leaves that open and empty.
- The store must refuse to complete an upload that it has aborted. S3 answers `NoSuchUpload`; this has run only on the stand-in, and the mending on MinIO.

The stand-in damaged only single writes, so an upload would have escaped its faults. It now damages completed uploads too.

## Tests

`a_repair_that_lands_after_the_job_has_ended_harms_nothing` in `crates/cli/tests/jobs/read_back.rs`, where the part is mended by a worker or put back by hand.
`test_a_committed_part_is_mended_through_an_upload_that_ends_all_others` in `tests/interop/test_minio.py`.
