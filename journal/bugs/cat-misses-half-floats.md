# `cat --key` missed a float of 16 bits

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `0.1`, as NumPy prints it, found nothing, with exit 0.
- **Cause:** The key was rounded to 32 bits, which gives another number.
- **Fix:** It is rounded to 16 bits for such a column.
- **Test:** `a_half_is_found_by_its_spellings_and_by_no_other_number` in `crates/cli/src/cat/key.rs`.
- **Cost** (reasoned): None.
