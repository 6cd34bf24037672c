# A changed part was committed when its evidence was lacking

- **Found by:** independent testers (models).
- **How it showed:** A part with no label, or with no CRC-32 in the store, committed with other bytes. A local one committed with its equal keys reordered, and one that was cut made the driver panic. A repeated `sort` called an overwritten result sorted.
- **Cause:** Three checks each took missing evidence for a match, and the one for a finished result looked only at sizes.
- **Fix:** One `Inspector` serves every path. It compares the CRC-32, and reads the part if the store has none. A part with neither receipt nor label is made again. The mark of the clean-up keeps a checksum of the ETags, so an untouched result takes one listing. A local writer took its ETag after syncing the folder, and so vouched for a change in that time; it now takes it at once, and gives none if the file has been modified.
- **Wrong guess:** A HEAD of each part on every repeated `sort` put the bill 5 to 30% low (simulated), which led to the checksum of ETags.
- **Test:** `a_local_part_that_is_cut_or_reordered_is_made_again` and the three after it in `crates/cli/tests/jobs/evidence.rs`.
- **Cost:** Reasoned: a result that was copied, or made by an earlier version, takes a HEAD or a read of each part when `sort` is repeated. Beyond 1 GiB of downloads the check gives up, and a note names `verify` ([bug-unchecked-called-damaged.md](unchecked-called-damaged.md)).
