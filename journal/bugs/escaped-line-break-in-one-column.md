# An escaped line break tore a row of one column

- **Found by:** an independent tester (a model). The [fix of blank lines](blank-lines-dropped.md) left it.
- **How it showed** (measured): `c\`, a line break and `a` became two rows, far apart, with exit 0.
- **Cause:** In one column, any line has the right number of fields.
- **Fix:** Such a line is refused, unless `--quote standard` or `--format lines` is given. A writer that escapes line breaks doubles other backslashes, so a line that has one before a letter
  is a whole row, as `C:\Users\` is. So is a drive's root. A result's parts are not judged.
- **Test:** `an_escaped_line_break_in_one_column_is_refused` in `crates/cli/tests/jobs/text_signs.rs`.
- **Cost** (reasoned): A column with a value such as `Users\` needs the option.
