# A late part landed where its upload could not be aborted

- **Found by:** a developer (a model), as what [an earlier fix](unlisted-uploads-stop-a-sort.md) left.
- **How it showed:** With no `s3:AbortMultipartUpload`, `cancel` warned and exited 0. A killed worker's held-up completion then made a part, on the stand-in, MinIO and moto.
- **Cause:** Only an abort ended an upload.
- **Fix:** Whoever is refused an abort stores an empty piece in the place of the upload's only one, which takes just `s3:PutObject`. A completion names its piece's ETag, so one that is on its way fails with `InvalidPart`.
  A worker's own piece can land after the empty one. So where uploads are noted, as for a user who may not list them either, the worker asks again after its piece whether its job goes on.
- **Wrong guesses:** That emptying is of no use because of such a slow piece: it needs only that second question. And that it suits a local folder, whose completion names no piece and would have made an empty part. Reading caught that.
- **What remains:** A user who may list uploads but not abort them learns so only at the job's end, so those workers do not ask again. A slow piece then lands as a part, which its worker removes unless it is killed first.
  So it can for anyone with no right to abort, if both a second try of a piece and its completion are held up. To ask again everywhere would delay each part by two reads, and to probe for the right would cost each job a request; neither was built.
  The emptied upload stays open, and the command still warns. S3 itself was not tried.
- **Tried in vain, for a store with no multipart uploads:** A PUT can depend only on its own name, so nothing but a file that stays there keeps it out. The other write that can be revoked is a copy from `_work/`, whose source is deleted.
  That was tried with boto3 and 128 MiB. On the stand-in the copy landed after the deletion had been answered, 6 times of 6. MinIO 2025-01-20 made the deletion wait, but ignored `If-None-Match` on the copy, so a late one would replace a committed part (both measured).
- **Tests:** `test_a_late_part_does_not_land_where_it_cannot_be_aborted` and `test_nor_does_one_whose_piece_was_slow_if_uploads_cannot_be_listed_either` in `tests/interop/test_late_writes.py`. All seven cases fail with 0.9.0.
  `test_a_late_part_does_not_land_on_a_store_that_has_no_uploads` is expected to fail.
- **Cost:** On MinIO, or where uploads cannot be listed, two more reads for each file. One write for each upload that cannot be aborted. Nothing changes on S3 with the documented rights.
- **Since then:** Such a store or user is [refused](../uploads-that-can-be-revoked.md#no-way-round-them), and this fix and its tests have been replaced.
