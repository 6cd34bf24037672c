# The stand-in said 200 to locks and checks that it does not serve

- **Found by:** an independent tester (a model).
- **How it showed:** A bucket that was made with Object Lock was unversioned. Versions under a retention or a legal hold could be deleted.
  An SSE-C object needed no key, and a wrong SHA-512, MD5, XXHash or size of a multipart upload was taken (measured).
- **Cause:** Their headers were not looked at.
- **Fix:** They get 501, as does any checksum of an unknown algorithm. The size is checked.
- **Test:** `a_lock_or_a_check_that_would_not_be_kept_is_refused` and `parts_must_have_the_size_that_is_claimed_for_them` in
  `crates/local-cloud/tests/store/unserved.rs`.
- **Cost:** None.
