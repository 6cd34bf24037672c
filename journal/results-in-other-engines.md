# Results that other engines refused or misread

Five inputs gave exit 0 and a Parquet result that DuckDB, Spark, pandas or Polars refused or read differently. Each was reproduced
with the engine itself, apart from Spark, which was not run. The options that lost were reasoned, not built.

| input | chosen | other options |
| --- | --- | --- |
| Half of a surrogate pair in JSON | Refused, with its line. | Keeping the column as JSON, as before, put quotes around every other value, and DuckDB rejects the escape anyway. U+FFFD changes a value. |
| `Url` and `url` | The later column gets its number; a nested object stays JSON. | Merging the two loses which was which. A refusal comes after the first pass, and one odd record would stop a job for good. |
| Seven digits of a second | Nanoseconds, and a line in the summary that names `--type`. | Microseconds round the value. Text by default would cost every engine but Spark its timestamps. |
| pandas's `Int64` | pandas's note is kept, without row counts and counts of categories. | Copying it whole gives the result one file's range index, and gives every input file a schema of its own. |
| Polars's `Int128` | Refused, by name. | Arrow's libraries can neither read nor write the note that marks it, and pyarrow cannot open such a file at all. |

New names are stored in the profile, and not derived from it. A result's checksums cover the id of its schema, so deriving them would
make `verify` fail on results that were written with both names.

Reading pandas's note showed a sixth loss. A named index that happens to be a range is stored only as its start and step, so a sort
dropped it. That is now refused.
