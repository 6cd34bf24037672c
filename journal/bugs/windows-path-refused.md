# CSV with a Windows folder before a blank line was refused, whatever the options

- **Found by:** an independent tester (a model). The [fix of blank lines](blank-lines-dropped.md) had caused it.
- **How it showed:** `1,D:\` and a blank last line failed even with `--quote standard`. The only way on was to rewrite the file.
- **Cause:** No option settled whether the backslash escapes the line break.
- **Fix:** `--quote standard` or `--quote backslash` does, since a line break in a value is then in quotes. The message names the option.
- **Test:** `a_backslash_escapes_no_line_break_if_fields_are_said_to_be_quoted` in `crates/cli/tests/jobs/text_doubts.rs`.
- **Cost** (reasoned): One optional field in the manifest.
