# A link hid a star that named a hidden folder

- **Found by:** an independent tester (a model), who tried the [fix for hidden folders](star-takes-hidden-folder.md).
- **How it showed** (measured): `t/*` gave 40 rows and `t` 20, with exit 0, if `t/_backup` or `t/dt=1` beside it was a link to a folder elsewhere.
- **Cause:** Such an INPUT goes by its target's name, so the two were not seen to be neighbours.
- **Fix:** The paths are also checked as they were typed.
- **Test:** `a_star_takes_no_hidden_folder_if_that_or_its_neighbour_is_a_link` in `crates/cli/tests/jobs/choosing.rs`. The tester's case is refused (measured).
- **Cost** (reasoned): The path of each local INPUT is looked up once more.
