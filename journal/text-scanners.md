# Scanners for CSV and JSON, and the level of gzip

**Problem.** To be twice as fast as engines that take 16 to 19 CPU seconds a GB, with a shuffle that takes about 5, decoding
had about 1 second a GB, keys included. A sort needs little from a parser: where each record ends, whether it is well
formed, and where two or three values are.

All figures are CPU seconds for a GB of text, measured with `cargo bench -p skysort-tables --bench text` on a machine under a load of
about 50. Each is the best of five rounds.

## Libraries against scanners of our own

The library's figure is for splitting alone: `csv::Reader::read_byte_record`, or `serde_json` into a struct of two raw values.
Ours also copies each record into a row. The scanners were written first, for the reasons below the table, and the
libraries were timed afterwards.

| rows | library | ours, without keys | ours, with keys |
| --- | --- | --- | --- |
| CSV, clicks | 0.64 | 0.21 | 0.62 |
| CSV, 2 columns | 1.03 | 0.61 | 1.82 |
| CSV, 56 columns | 0.53 | 0.15 | 0.20 |
| JSON, clicks | 1.02 | 0.29 | 0.52 |
| JSON, 2 columns | 1.92 | 0.35 | 0.81 |
| JSON, 56 columns | 0.86 | 0.26 | 0.28 |

Speed alone would hardly justify the CSV scanner: it saves 0.4 s a GB. But the `csv` crate accepts any bytes by design, and
[proving a boundary](text-boundaries.md) needs a parser that refuses a stray quote. Ours masks 64 bytes at a time through the `wide`
crate, with no `unsafe` and only the baseline instructions of the target.

`serde_json` checks a click in 0.45 s a GB if it ignores everything, which was faster than expected. Matching members' names
more than doubles that. Our scanner remembers the bytes between one value and the next, such as `,"user_id":`, and one comparison
of 32 bytes replaces parsing the name and looking it up. Records whose members keep changing places get no gain from it.
`serde_json` still unescapes strings and words the errors. `simd-json` and `sonic-rs` were not measured.

Both libraries serve as oracles, in the property tests and in `fuzz/text.rs`. The fuzzer found no fault in the scanners, and three
around them:

- A line of `NUL ~ NUL` is harmless as input, but with its line ending the result looked like UTF-16. The encoder now tests the
  bytes that it writes, and puts a byte order mark before any that a reader would mistake.
- A header with an unclosed quote was accepted at the end of a file.
- A title with an odd quote was judged differently when a range ended before the next quote. Titles are now judged line by line.

## Compressing the result

For gzip JSON Lines the codec costs more than everything else here. On sorted clicks:

| codec | compress | ratio |
| --- | --- | --- |
| zlib-rs, level 1 | 2.2 | 3.7 |
| zlib-rs, level 2 (the first choice) | 3.4 | 5.2 |
| zlib-rs, level 3 | 4.3 | 5.5 |
| zlib-rs, level 6 | 7.5 | 5.7 |
| libdeflate, level 1, members of 1 MiB, through Python | 3.2 | 5.4 |
| ISA-L, level 1, through Python | 1.1 | 5.3 |
| **zstd, level 1** | **1.3** | **5.8** |
| zstd, level 3 | 2.4 | 5.5 |

Level 1 of gzip saves 1.2 s a GB, but its files are 39% larger for as long as they are kept. libdeflate gains almost nothing, and
cannot stream. ISA-L would save 2.3 s a GB, the largest gain left. It was not taken because it needs an assembler to build, and picks
its code by processor, while two attempts at one file must give the same bytes. Whether its bytes do differ was not tested.

With that choice, gzip was the case in which a whole sort gained least on other engines: inflating, deflating and the CRC were 47% of its
profile. One cause was a mistake: without flate2's `runtime_detection` feature, zlib-rs uses no SIMD. Then sirocco, which flate2 also
offers as a backend, was timed against zlib-rs with SIMD, both at once, under a load of about 100:

| clicks | decode, with keys | encode | ratio |
| --- | --- | --- | --- |
| JSON Lines, zlib-rs level 2 (721cc19) | 2.28 | 4.76 | 5.17 |
| **JSON Lines, sirocco level 1** | **1.04** | **2.42** | **5.33** |
| CSV, zlib-rs level 2 | 2.23 | 5.55 | 3.84 |
| **CSV, sirocco level 1** | **1.29** | **3.39** | **3.90** |

sirocco won every shape of row, with smaller files. Its encoder is safe Rust and has no code that depends on the processor. It is called
directly rather than through flate2, which prefers zlib-rs whenever any crate asks for that. So the tests check it against zlib-rs.
