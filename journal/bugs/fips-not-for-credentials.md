# FIPS and dual-stack settings missed the requests for credentials

- **Found by:** a developer (a model), by reading, and an independent tester (a model).
- **How it showed:** The configuration that was handed to the SDK's sources of credentials had neither setting. Beside an endpoint of one's own, they
  stopped every command, where botocore ignores them (measured).
- **Cause:** That configuration is built apart from the clients', and only the region was copied.
- **Fix:** Both are handed on. They are off for any service that has another endpoint.
- **Test:** `fips_and_dual_stack_are_asked_of_sts_and_sso_too` in `crates/engine/src/aws.rs` checks what is handed on; no request to such an endpoint has been made.
  It and the case `FIPS beside other endpoints` in `tests/interop/test_credentials.py` failed without the fix, as did
  `test_fips_and_dual_stack_do_not_apply_to_another_endpoint` in `tests/interop/test_deploy.py`.
- **Cost:** None.
