# A database's `""` between tabs turned quoting on

- **Found by:** independent testers (models). [Two](guessed-quoting.md) [fixes](guessed-quoting-drops-rows.md) left it.
- **How it showed** (measured): The value `""` was sorted as a null, and beside it the value `"Smith, J"` was ordered without its quotes.
- **Cause:** What any writer might do was taken to explain a file, though no one writer does all of it.
- **Fix:** DuckDB and Polars write `""` for an empty string, and leave a comma bare (measured, with pandas too). Spreadsheets quote a comma, and write no `""`. So if only `""` showed the quoting,
  quotes around a comma are a doubt. Beside the null `\N`, DuckDB writes an empty string bare (measured), so there `""` shows nothing, and is a doubt in a key or a Parquet value.
- **Tests:** `two_quotes_between_tabs_do_not_explain_quotes_around_a_comma` and `two_quotes_beside_a_databases_null_may_be_a_value` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): Polars's TSV with `null_value="\\N"` and an empty string in such a column needs `--quote standard`.

## Quotes around only some `#`

- **Found by:** a developer (a model), who looked for what could still be told after an [auditor's](../checking-the-changed-tests.md) objection.
- **How it showed** (measured): Beside `""` and a bare `#2`, the value `"#1"` was ordered without its quotes.
- **Cause:** The same. DuckDB quotes every field that has a `#`, and pandas and Polars quote none for it (measured), so none of those makes that file. [Spark can](spark-hash-refused.md), in one way.
- **Fix:** If the sample has a bare `#`, quotes around one are a doubt.
- **Test:** `two_quotes_between_tabs_do_not_explain_quotes_around_only_some_hashes` in the same file.
- **Cost** (reasoned): Files of DuckDB and of Polars in one input need `--quote standard` if both have a `#` and one is in a key or a Parquet value.

## What is left, and why no fix exists

These two writers give the same bytes, `k\tq\n1\t""\n2\t"#1"\n3\t!\n` (measured):

| writer | its values of `q` | `--by q` must give the rows |
| --- | --- | --- |
| DuckDB's `COPY … (DELIMITER '\t')` | the empty string, `#1`, `!` | 3, 2, 1 |
| one that never quotes, as databases do; here Polars with `quote_style="never"` | `""`, `"#1"`, `!` | 3, 1, 2 |

One command on the same bytes has one outcome. The first file is DuckDB's default, and sorts rightly today. A refusal of both would stop every TSV of DuckDB or Polars that has an empty string in a key,
or in any column under `--to parquet`. So there is no fix that keeps those working with no new option. [Other tools do no better](../limits-that-peers-share.md), so the manual states it.

**Checked** by another [auditor](../checking-the-changed-tests.md#changes-since-050) (a model). The bytes are the same, and are sorted as DuckDB's with exit 0 (measured). That shows that no guess can be right, and not that no fix exists.
**A small, safe fix is left to try:** ask for `--quote` if `""` in a key or a Parquet value is all that shows the quoting, as is done beside `\N`. Those files of DuckDB and Polars would need `--quote standard`.

**Not taken.** It would refuse what DuckDB and Polars write by default, which must sort with no option. The old bug needs a value that is itself two quotes, so it is the lesser harm.
