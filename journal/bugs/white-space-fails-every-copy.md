# White space before the answer to a copy fails it

- **Found by:** an independent tester (a model).
- **How it showed:** With white space before the XML, a worker read 160 MB back that the store was to copy.
- **Cause:** The SDK refuses such an answer, and only completions were read a second time.
- **Fix:** A copy's ETag and CRC are read in that way too.
- **Test:** `tests/interop/test_slow_copies.py`.
- **Cost:** None.
