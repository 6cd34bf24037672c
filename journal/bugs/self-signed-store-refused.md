# A store's self-signed certificate was refused though it was the CA bundle

- **Found by:** an independent tester (a model).
- **How it showed:** `CaUsedAsEndEntity`, for a certificate from `openssl req -x509`.
- **Cause:** webpki never takes a certificate that is marked as an authority's for a server's.
- **Fix:** That one error is overruled if the certificate is itself in the user's bundle and has the server's name. Its dates have been
  checked by then.
- **Test:** `a_server_may_show_an_authority_of_the_bundle_that_has_its_name_and_is_in_date` in `crates/engine/src/http/tests.rs`.
  It was seen to fail with the fix taken out.
- **Cost:** None.
