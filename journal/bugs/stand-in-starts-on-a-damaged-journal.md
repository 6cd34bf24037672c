# A lone stand-in started on half a journal, and deleted the rest of its objects

- **Found by:** an independent tester (a model).
- **How it showed:** With its journal cut in half, a lone stand-in started without a word, and deleted the bytes of 11 of 20 acknowledged objects. One flipped bit in the last line lost a write (measured).
- **Cause:** A cut journal looks like one whose last line a power cut tore. In a fleet another store remembers how far each has got, but a lone store had no witness. At its start it then swept every blob that the journal did not name.
- **Fix:** Each line has a hash, and a second file, the watermark, has the version that the journal has reached. A store whose journal is behind it refuses to start, before it sweeps.
- **Options, reasoned and not built:** The index's own file of versions would do the same for a second sync in every write. A length in the journal's head would miss a journal that is deleted or replaced by an older one.
- **Left:** A folder of an earlier release has neither until its first start. After a power cut the watermark can be some changes behind, and damage to just those goes unseen.
- **Test:** `crates/local-cloud/tests/store/journal.rs` cuts the journal and flips a bit at 40 places each.
- **Cost:** One write of 8 bytes for each batch of changes, with no sync (reasoned).
