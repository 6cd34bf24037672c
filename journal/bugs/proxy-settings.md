# Proxy settings were misread, and a password was sent in the clear

- **Found by:** an independent tester (a model).
- **How it showed:** `HTTPS_PROXY=https://user:password@…` got a plain `CONNECT` with the password. `NO_PROXY=host:port` was ignored, and
  `ALL_PROXY`, which the AWS CLI ignores, was used.
- **Cause:** hyper's matcher has other rules than the AWS CLI, and the tunnel is plain TCP whatever the scheme.
- **Fix:** Only `https_proxy` and `no_proxy` are read, lower case first. An exception may name a port. A proxy that is not `http://` is
  refused before any connection.
- **Test:** `test_a_proxy_that_needs_tls_is_not_told_its_password` in `tests/interop/test_credentials.py`, and the tests in
  `crates/engine/src/http/proxy.rs`. All of them were seen to fail with hyper's matcher put back.
- **Cost:** Whoever relied on `ALL_PROXY` must set `HTTPS_PROXY`.
