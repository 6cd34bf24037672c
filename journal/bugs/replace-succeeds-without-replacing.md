# `--replace` exited 0 and replaced nothing

- **Found by:** independent testers (models).
- **How it showed:** A scheduled `append` took the corrected files first. `--replace` said that there was nothing to append, and the faulty rows stayed.
- **Cause:** With no new file, nothing asked whether a replacement had taken the others.
- **Fix:** With no new file it succeeds only if a replacement with that condition has committed files that it names, has not been rolled back, and no other such file has been taken since.
- **Test:** `test_it_never_succeeds_without_having_replaced`, in `tests/interop/test_iceberg_replacing.py`.
- **Cost:** A repeat fails, harmlessly, once a plain `append` has taken later files from the same INPUT.
