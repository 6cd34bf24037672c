# Keys longer than the sampled ones killed every worker of a later cut

**Found by** independent testers (models).

**How it showed.** Lines of 80 bytes and then of 30 kB killed 16 workers of 128 MiB, on every resume.

**Cause.** Blocks stayed as small as planned, so the indexes held nearly every key. Later cuts were divided by the sample's key size.

**Fix.** A group carries the size of index that was measured. If that is over twice what was expected, its merge writes larger blocks, and
the next cut has more shards. A digest keeps only an entry of each index that it reads. A cut adds up what it is about to read, and
asks for more memory if that does not fit.

**Test.** `keys_that_are_longer_than_the_sample_s_fit_every_cut` and `keys_whose_index_does_not_fit_ask_for_memory_and_leave_the_job_resumable`.

**Left at the time.** With keys of 900 kB, the size that was named got past one merge, and [a later one asked for more](named-memory-too-little.md).

**Cost.** A stage has one more field, with a default. Jobs whose keys are as sampled have the same stages as before.
