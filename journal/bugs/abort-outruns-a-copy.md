# An abort may leave the part of a copy that is under way

- **Found by:** a reviewer (a model), from S3's manual. No store has shown it.
- **Cause:** When a read wins the race to check a part, the worker drops the copy and aborts its upload once. S3 may still finish that copy, and bill for it until the upload is aborted again.
- **Not fixed:** A worker that waited for its copies would lose what the race gains, and a killed one cannot wait. An aborted upload is in no listing, so the clean-up would need each id from the workers' records. Whether a scratch bucket's rule removes such a part can be seen only on AWS.
- **Test:** `an_upload_is_aborted_after_its_last_copy_has_ended` in `crates/store/src/copier/tests.rs` is expected to fail.
