# Five limits, checked against other tools

Each was listed as an open bug. Each was run through DuckDB 2.0.1, GNU sort, or another S3 client (measured, except as said). No peer does better, so the manual
states each once, and a test holds skysort to what it says.

| case | the peer | stated in |
| --- | --- | --- |
| a given `--record-size` that is wrong and divides every file | Neither reads fixed-width binary records, so this was not run. The bytes are sound under both sizes. | `limits.md` |
| a lake's files, whose log lies elsewhere | DuckDB's `data/*.csv` gives the replaced rows too. | `input.md` |
| `raw/a/b` beside an object `raw/a`, on MinIO | boto3 and pyarrow list only `raw/a`, even with the prefix `raw/a/`. | `input.md` |
| `""` and `"#1"` between tabs | DuckDB takes both for quoted, and gives a null and `#1`. | `formats.md` |
| `Obst,Farbe` above `Apfel,Rot`, with `--by 1` | GNU sort sorts it as a row. DuckDB takes it for a header, but takes `Kiwi,Gelb` above the same rows for one too, and so loses a row. | `formats.md` |

A wrong guess: that DuckDB tells such a header from a row. It takes the first line of any file that is all text.
