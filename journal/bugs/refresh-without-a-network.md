# Seconds with no network stopped a job whose credentials needed refreshing

- **Found by:** an independent tester (a model).
- **How it showed:** A laptop woke after its session had expired, and was offline for 4 s: exit 1 with kind `setup`, whatever the patience.
- **Cause:** After one failed refresh the SDK's cache serves the expired keys for 60 to 90 s, and asks no one.
- **Fix:** A refresh that finds no network is repeated inside the source, so the cache sees no failure. Requests wait meanwhile, under their
  own patience.
- **Wrong guesses and what is left:** A `credential_process` that fails for lack of a network cannot be told from one whose session has
  ended. [A later fix](failing-credential-process.md) waits for both.
- **Test:** `test_a_refresh_waits_for_the_network` in `tests/interop/test_credentials.py`.
- **Cost:** None.
