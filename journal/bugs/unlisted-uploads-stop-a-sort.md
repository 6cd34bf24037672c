# A store that does not list uploads stopped a sort, or let a late part land

- **Found by:** an independent tester (a model), as a lead. No release had it.
- **How it showed:** A 404 for the listing of uploads failed `sort` at once, and a lasting 500 after its patience. Under a 403 it warned, and a held-up part landed after `cancel`.
  A store that refuses multipart uploads got plain PUTs, and nobody was told.
- **Cause:** Only that listing led to an open upload, and only a refusal counted as its lack.
- **Fix:** A 404 counts too, and so do 20 answers of 500, each beside a listing of objects that works. So an outage still counts as one.
  A driver that cannot list has its workers [note their uploads](restarted-minio-hides-uploads.md), and those are aborted by their ids. A worker that falls back to a PUT says so in its report, and the driver shows that once.
- **What remains:** With no right to abort, or no multipart uploads, nothing can stop a write that is on its way. The command warns, and goes on as 0.8.0 did, since a refusal would stop every sort there.
  Overwriting the piece does not end an upload, since the worker's own may come later. Completing it with other bytes would plant a false part (both reasoned). 0.9.1 [overwrites it even so](late-part-where-aborts-are-denied.md).
- **Tests:** `test_nor_does_a_part_where_uploads_cannot_be_listed`, `test_a_cancel_that_may_not_abort_an_upload_says_so` and `test_a_store_that_cannot_revoke_uploads_still_takes_a_result` in `tests/interop/test_late_writes.py`.
- **Cost:** On such a store, a write and a deletion for each file. Under a lasting 500, about 10 s for each command (reasoned).
- **Since then:** Such a store or user is [refused](../uploads-that-can-be-revoked.md#no-way-round-them), and this fix and its tests have been replaced.
