# `--to parquet` gave one column the name of another

- **Found by:** an independent tester (a model), with a header that pandas wrote.
- **How it showed:** With `k,v ,v` and exit 0, the result's `v` had the values of `v `, and the true `v` was `v_3`. `--by v` said "Spell it exactly" of two columns `v`.
  The docs did not say that `Amount ` becomes `Amount`.
- **Cause:** A header's names lose their spaces before repeated ones are numbered, and the first of those keeps the name.
- **Fix:** The conversion is refused if a name with spaces stands before the same name without them. The error names both columns. `--by` says that spaces do not count, and so do the docs.
- **Not done:** Names are still trimmed, since manifests store them so and [merges match them](merge-guesses-a-result.md). To give `v` to the later column would
  have swapped the two, unnoticed, in a merge with an earlier conversion of such files.
- **Test:** `no_column_of_parquet_gets_the_name_of_another` in `crates/cli/tests/jobs/text_doubts.rs`. It fails without the fix.
- **Cost:** Such a header needs another name before it is converted. `k,v,v ` and `k, v, v` convert as they did.
