# Records of one key could change places in a fixed-width result unnoticed

- **Found by:** an independent auditor (a model).
- **How it showed:** With two records of one key swapped in a committed local file, `verify --input`, `cat`, a repeated `sort` and a merge all exited 0
  (measured). They now exit 1 and name the file (measured, with the same script).
- **Cause:** A plain file's entry had only a count, a sum of the records' checksums and two keys. After `--unique` or `--keep-together` it had a CRC-32
  of the bytes, but `verify` and `cat` did not use it.
- **Fix:** Every file's entry has `crc32`, and all four commands check it. The format stays 1, since no field changes its meaning. A result that an earlier
  version committed, and whose manifest is missing, is published without the field, as its outcome's checksum demands.
- **Test:** `results::records_of_one_key_that_have_changed_places_are_noticed`.
- **Cost** (reasoned): About 20 bytes for each file in the manifest, and 60 in its label and receipt. `verify` and `cat` compute a second CRC of what they
  read. Plain results of earlier versions have no such field, and stay as they were.
- **Wrong guesses:** This was listed as a limit with no fix.
