# A forged Parquet page could exhaust a worker's memory

A developer (a model) had listed this as a limit. The library decompresses a gzip, Brotli or framed LZ4 page to its end, and only then
compares the size with the header's. In the test, a page that claimed 64 bytes took 201 MB of a decoder that had 16 MiB (measured).

The library now hands over pages of those codecs as they are stored. They are decompressed into a buffer of the size in the header,
which the decoder has counted. The test is `even_in_refusing_a_page_that_is_far_larger_than_its_header_says`.

Cost: the tables crate names `brotli` and `lz4_flex`, which the library already linked. The speed was not measured.
