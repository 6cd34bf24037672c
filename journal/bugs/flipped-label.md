# A label with a flipped bit was believed

- **Found by:** an independent tester (a model).
- **How it showed:** After a driver was killed, one bit of a local part's hidden label was flipped. In its first key, that committed a manifest by which `cat --key` missed records. In its checksum, it failed the job for good.
- **Cause:** The label's CRC covered the part's bytes, and nothing covered the summary beside it.
- **Fix:** A label ends with a CRC-32 of its own text. One that fails it counts as missing, so its part is made again. Labels of earlier versions are still read; only a committed manifest's CRC ever depends on them.
- **Test:** `a_label_with_a_flipped_bit_is_not_believed` in `crates/cli/tests/jobs/evidence.rs`, and `no_flipped_bit_makes_another_label` in `crates/core/src/commit.rs`. Both were seen to fail without the fix.
- **Cost:** Nine bytes of each label.
