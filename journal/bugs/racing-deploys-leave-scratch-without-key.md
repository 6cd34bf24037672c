# Two deploys at once left scratch buckets without the output's KMS key

- **Found by:** an independent tester (a model), who tried the [earlier fix](two-deploys-undo-settings.md).
- **How it showed:** `deploy --output s3://secret/o/` beside `deploy --scratch-buckets 4` left two of four buckets with S3's own keys, both with exit 0 (measured, on moto).
- **Cause:** Each checked only what it changed itself, and the buckets follow both the locations and the function's settings.
- **Fix:** A deploy that has changed anything ends by reading both, and plans again if either is not as it planned. Whichever ends last sees the other's change.
- **Test:** `test_scratch_buckets_that_are_added_beside_an_output_get_its_key` in `tests/interop/test_deploy.py`. All four cases failed without it.
- **Cost:** Two more reads (reasoned).
