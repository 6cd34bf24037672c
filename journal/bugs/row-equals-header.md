# A row that equals a header of numbers stops the job

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** pandas names columns `0,1` by default. A row `0,1` below that is refused as a repeated header, even with `--header`.
- **Cause:** pandas writes the same bytes when it appends to a file with its header.
- **Fix, in part:** pyarrow quotes the names in a header and leaves numbers bare (measured), so it would repeat `"0","1"`. Bare integers below such a header are now a row.
- **Test:** `a_row_of_bare_numbers_does_not_repeat_a_header_in_quotes` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): If a header of numbers without quotes is appended to one that has them, it is sorted as a row. That takes two different writers.

## What is left

pandas writes `0,1\n2,3\n0,1\n4,5\n` both for a frame of three rows and for two frames of one row, appended (measured). Both files have a header, so `--header` is true of both, and `--by 1` needs it for both.
To let it settle the line would add a row to the second in silence, which is worse than a refusal that commits nothing. Only a new option could tell them apart, and none was added.
The error names the line, and says to give the columns other names. `a_row_may_equal_a_header_of_numbers` in `crates/cli/tests/jobs/known_issues_text.rs` is expected to fail.

**Checked** by an [auditor](../checking-the-changed-tests.md#changes-since-050) (a model). Agreed. The bytes are the same, and are refused with and without `--header` (measured). No answer is wrong, and no fix is left but a new option.
