# Long rows failed a job for good when they came in a compressed file

**Found by** an independent tester (a model).

**How it showed.** Rows of 2 MB were sorted with 64 MiB from a plain file, and failed from the same file in gzip.

**Cause.** Only two such runs fit a merge, but one split's runs could be divided only into bundles of four.

**Fix.** Bundles start at two runs. A split has at most 32, so a very large one can still make a merge too wide. That merge now asks for
more memory, as [a decoder does](decoder-memory.md).

**Test.** `long_rows_in_a_compressed_file_are_sorted`.

**Cost.** The facts of a split with 3 to 128 runs are longer, within the same 2 KB.
