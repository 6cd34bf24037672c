# `cat` wrote other values than a Parquet result held, and missed keys

Found by three independent testers (models). Each case ended with exit 0, and the result's files were right.

| how it showed | cause | fix |
| --- | --- | --- |
| DuckDB's `infinity` and `24:00:00` were written as `ERROR: Cast error…` | Arrow's formatter writes its errors as text | Dates, times and timestamps no longer go through it. They are written as stored, so `infinity` is a very late date. |
| 1 month was `0 secs` | Arrow's reader drops an interval's months | Its 12 bytes are read |
| NaN of 16 bits was null | Only wider floats had an encoder | So have these |
| An ENUM was hexadecimal, and `--key` missed its words | Arrow reads it as bytes | It is text, in the manifest's `schema` too. `cat` takes the types from the profile, so this holds for earlier results. |
| `--key` found nothing in bytes that were sorted as numbers | It made a text key for any binary column | It does so only for a key that sorts as text |

The tests are in `crates/tables/tests/parquet/printing.rs` and `crates/cli/tests/jobs/byte_keys.rs`.

Cost, reasoned: dates and local timestamps are formatted more slowly. A year over 9999 no longer has a `+` before it.
