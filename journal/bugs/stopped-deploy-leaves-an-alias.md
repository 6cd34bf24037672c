# A stopped `deploy` left an alias that its repetition did not remove

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** A deploy added a location and lowered `--memory`, and was stopped before its last step. The alias of a size that was no longer offered stayed,
  also after the same command was run again (measured, on moto).
- **Cause:** The function had its new settings by then, so the repetition counted as one that only adds a location, and looked at no aliases.
- **Fix:** Such a deploy, if it names `--memory`, withdraws the sizes that are not below that. Before any size is withdrawn, the function is read again, and if another deploy
  has changed its memory, this one plans again. A deploy sets the memory before it publishes a size, so its new aliases are safe.
- **Test:** `test_a_deploy_that_stops_before_it_withdraws_a_size_is_finished_by_its_repetition`, which fails with 0.5.0 (measured), and
  `test_a_size_that_an_overtaking_deploy_has_published_is_not_withdrawn` in `tests/interop/test_deploy.py`.
- **Cost** (reasoned): One listing of aliases, and one read for each size that is withdrawn.
