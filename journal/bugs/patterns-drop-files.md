# Patterns did not match as in a shell

- **Found by:** an independent tester (a model).
- **How it showed:** `--include '*.csv{,.gz}'` left out every plain `.csv`. `Z?rich` and `Z[uü]rich` did not match `Zürich`. Both committed.
- **Cause:** `globset` drops an empty alternative by default, and matches bytes.
- **Fix:** Empty alternatives count, and the expression that `globset` makes is matched by characters. `{1..3}` and `[[:digit:]]`, which silently
  meant something else, are refused.
- **Test:** `patterns_match_as_in_a_shell` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** Those two forms are refused. One more dependency, `regex`.
