# A result without a header could not be sorted by the number of its folder column

- **Found by:** an independent tester (a model). [Reading results by their manifests](merge-guesses-a-result.md) had caused it.
- **How it showed:** A result with rows such as `1,x,5`, whose last field came from `d=5/`, was refused with `--by 3`: "no column is named `3`".
- **Cause:** The manifest calls that column `d`, and a number was looked up as a name.
- **Fix:** Without a header, a number also counts among the columns.
- **Test:** `a_folders_column_has_a_number_in_a_result_without_a_header` in `crates/cli/tests/jobs/text_merges.rs`.
- **Cost** (reasoned): None.
