# A version that was published late gave an alias another size

- **Found by:** an independent tester (a model).
- **How it showed** (measured, on moto behind a proxy): Of two equal `deploy --memory 1GiB`, one's `PublishVersion` was held up until the other had ended. Both exited 0,
  `mib-384` had 1,024 MiB, and later deploys said "up to date".
- **Cause:** A version is a snapshot of the function when the request arrives, and nothing checked which size it had got.
- **Fix:** No alias is pointed at a version whose memory is another. The deploy plans again, as after any clash.
- **Test:** `test_a_version_that_is_published_late_gives_no_alias_another_size` in `tests/interop/test_deploy.py`. The tester's script passes (measured).
- **Cost** (reasoned): The stray version stays until `undeploy`, since the other deploy may have been given the same one. An alias that an earlier release left wrong is put right when the worker is next replaced.
