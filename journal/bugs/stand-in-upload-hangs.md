# With one copy, an upload for a frozen or cut-off store got no reply

- **Found by:** an independent tester (a model).
- **How it showed:** None in 70 s, where reads got 503.
- **Cause:** Uploads have connections of their own, with no pings.
- **Fix:** While one lasts, its store is pinged every 5 s over the connection for calls, which breaks after 13 s of silence.
- **Test:** `an_upload_for_a_frozen_store_is_answered` in `crates/local-cloud/tests/store/copies/single.rs`.
- **Cost:** None.
