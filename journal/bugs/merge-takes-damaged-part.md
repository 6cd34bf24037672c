# A merge took a damaged or overwritten part of an earlier result

- **Found by:** an independent tester (a model).
- **How it showed:** With one byte of a part changed, `sort week1 week2` committed, and `verify --input` agreed.
- **Cause:** Only the parts' names and sizes were compared with their manifest. The store's checksum follows whoever overwrites a part, and a local
  file has none.
- **Fix:** A job pins, with each part, its manifest's CRC-32, or for plain records their count and checksum. The reader of a whole part checks that as
  it reads. Of a shared part, the reader of the first piece reads all of it once more, proves it, and gives its CRC to the check of the pieces. That
  read is spared if the store's CRC-32 is the manifest's. Reads that keep failing alike fail the job, and name the part.
- **Limits:** A manifest without CRC-32s cannot show that whole records have changed places in a part. That changes only the order of equal keys.
- **Test:** `a_changed_part_of_records_is_not_merged`, `a_changed_part_of_a_table_is_not_merged` and
  `results_from_which_a_list_is_stored_are_proved_too` in `crates/cli/tests/jobs/merges.rs`.
- **Cost:** The first pass downloads a shared part twice, unless the store's CRC-32 is in the manifest, which that of plain records never has. It is
  worst where a part is much larger than a split: one part of 60 MB took 23 s where the same records took 5 s (measured once, on the stand-in, with 8
  workers of 32 MiB and links of 4 MiB/s). A stored list of input files gains a column; older lists still open.
