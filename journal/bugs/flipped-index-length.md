# A flipped bit in an index's length failed a job for good

**Found by** an independent tester (a model), in a full-size run of a table.

**How it showed.** The job failed with "the keys are too long for a worker's memory to hold their index". The keys had 9 bytes.

**Cause.** A length that was larger than the worker's room for indexes, and smaller than the object, was believed before any checksum had vouched for it.

**Fix.** Such a frame is first streamed through its CRC. If that fails, it is damage like any other.

**Test.** `a_wrong_length_of_an_index_is_not_taken_for_long_keys`.

**Cost.** One more read of that frame, only in this case.
