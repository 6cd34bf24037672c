# A proxy whose password had `^`, `|`, `{` or `\` was passed over in silence

- **Found by:** an independent tester (a model).
- **How it showed:** skysort connected straight to the endpoint. So it did for a trailing space and for `socks://`, and it cut a password
  at its first `@` (measured).
- **Cause:** The matcher drops a URL that it cannot parse.
- **Fix:** The name and password are split off at the last `@`, and escaped. A proxy that is set, called for and unusable is refused.
- **Test:** `a_password_may_have_any_character` and `only_a_plain_proxy_is_used` in `crates/engine/src/http/proxy.rs`. Both were seen to fail with hyper's matcher put back.
- **Cost:** None.
