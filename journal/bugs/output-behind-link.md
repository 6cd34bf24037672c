# OUTPUT could lie behind a link in an INPUT

- **Found by:** an independent tester (a model).
- **How it showed:** With `raw/sorted` a link to another disk, `sort raw raw/sorted` ran. It could not be resumed, and `verify --input` called the
  result damaged.
- **Cause:** The check compared resolved paths, but the listing follows links.
- **Fix:** The links to folders under each local INPUT are compared with OUTPUT too, unless they are hidden or the patterns leave out all behind them.
- **Test:** `output_may_not_lie_behind_a_link_in_an_input` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** One more walk over the folders of a local INPUT.
