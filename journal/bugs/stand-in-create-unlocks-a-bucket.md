# CreateBucket took versioning and Object Lock off a bucket whose record was lost

- **Found by:** an independent tester (a model).
- **How it showed:** After `--declare-lost` and `aws s3 mb`, 5 of 12 buckets were unversioned, and 27 of 64 locked versions could be deleted (measured).
- **Cause:** It stored an empty record where there was none, which hid what the bucket's objects showed.
- **Fix:** It stores the settings that they show.
- **Test:** `nor_does_creating_their_buckets_again` in `crates/local-cloud/tests/store/copies/single.rs`, which failed without it.
- **Cost** (reasoned): To create a bucket takes a look-up and a listing, and so needs every index.
