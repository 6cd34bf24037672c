# A tar of fixed-width records was sorted with its headers and padding

- **Found by:** an independent tester (a model).
- **How it showed:** 1,000 records of 64 bytes in a tar committed as 1,120.
- **Cause:** tar was not among the signatures, which were all at a file's start.
- **Fix:** `ustar` and its version at offset 257 are refused as a tar archive.
- **Test:** `formats_are_named_without_an_extension` in `crates/core/src/input/foreign.rs`.
- **Cost:** None.
