# Nothing compared more than 256 bytes of a key between two files

- **Found by:** an independent auditor (a model), by reading.
- **How it showed:** It was never seen in a job. Given a source whose blocks are out of order just at a cut, with keys that agree for 256 bytes, the writer of
  a table's files made both, and their summaries were equal in all that the proof compares (measured, in a unit test). A job would need a second fault
  to get such a source, such as one in the sort or in a worker's memory before the blocks get their checksums.
- **Cause:** A file's summary keeps 256 bytes of its first and last key. Whole keys were compared only within a file.
- **Fix:** At each end of each file, the writer compares the whole key before with that of the merge's next record. A worker's streams include the record
  at the cut that ends its span, so this holds between workers too. A worker that finds them out of order stores no such file, and fails. Fixed-width
  keys have at most 256 bytes, and were always compared whole.
- **Test:** `worker::part::tests::whole_keys_are_compared_from_one_file_to_the_next`.
- **Cost** (reasoned): One comparison and one copy of a key for each file.
- **Wrong guesses:** Reading both files again at the commit is not needed.
