# A guessed quoting joined, tore or dropped rows

**Found by** an independent tester (a model), in part with a fuzzer.

**How it showed.** One `""` in the sample of a database's TSV turned quoting on. `--unique` then dropped `red shoes` for `"red shoes"`, and a
later `"half` and `27"` joined all rows between them. A TSV without a header, whose rows all had a quoted line break, was torn into halves.

A second tester found more ways in. Tabs in a file named `.csv` were read as quoted, with no watch. Spark's `"27\" screen"` was read as it
stands. The `""` that a folder `c=/` adds turned quoting on. A quoted name in the header kept its quotes, and switched the watch off.

**Cause.** Only the guess of no quoting was watched. And the first reading whose rows were even won, though another was even with more fields.

**Fix.** If both readings fit, a guess of quoting is watched too (`Guesses::quoting`). The job fails at a key or a Parquet value in quotes that it
does not need, and at a quoted field whose lines could each be a row. Two even readings of different widths are refused.
A file's name no longer settles the quoting, backslashes count as a third reading, only a file's own bytes are evidence, and a quoted name shows quoting.

To refuse whenever both fit would stop DuckDB's and Polars's TSV, which have `""` for an empty string. So a lone `""` is still read as that.
pandas, DuckDB and Polars write no needless quotes. pyarrow and R quote all text, which the sample shows, and then nothing is watched.

**Tests.** Those on TSV and quotes in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). In such TSV, each row is searched for a quote, and one that has any is divided again. pandas's tabs in a file named `.csv` need
`--quote standard` if their first quoted key comes after the sample, as those in a `.tsv` did already.
