# A row that equals a header of numbers stops the job

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** pandas names columns `0,1` by default. A row `0,1` below that is refused as a repeated header, even with `--header`.
- **Cause:** pandas writes the same bytes when it appends to a file with its header.
- **Not fixed** (reasoned): To let `--header` settle it would sort such a header as a row, in silence, since `--by 1` needs that option anyway. The message now says to give the columns other names.
- **Test:** `a_row_may_equal_a_header_of_numbers` in `crates/cli/tests/jobs/known_issues_text.rs` is expected to fail.
