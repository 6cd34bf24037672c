# The proof did not check the checksum that the manifest lists for a fixed-width file

- **Found by:** an auditor (a model), who saw that a fault of the checker had stopped striking, and mended its pattern.
- **How it showed:** With a worker's reply changed on the way, 2 of 6 trials of `worker-misreports-a-result-file` committed a wrong checksum with exit 0 (measured). The records were right.
- **Cause:** A summary with a CRC-32 has two totals: what was taken for the file, and what it holds. The proof compared the first with the input, and the two with each other only by count.
  [Giving plain files a CRC-32](equal-keys-swapped-in-a-result.md) brought that to them. By the code, `--unique` and compressed results had had it before.
- **Fix:** For fixed-width records, those kept and those dropped must add up to those taken in checksum too.
- **Test:** `a_files_checksum_must_be_that_of_the_records_that_were_taken_for_it` in `crates/core/tests/core/proof.rs`, seen to fail without the fix.
- **Cost:** None.
