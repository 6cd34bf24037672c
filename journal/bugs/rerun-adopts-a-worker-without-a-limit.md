# A rerun with `--max-bad-rows` stopped at the same bad row

**Found by** the checker's `bad-rows-get-their-limit-late`, seeds 81040 and 81041. Mended in 0.7.0, by 43ef6d5d.

The rerun adopted a worker of the first command, which had no limit, and took its error for its own. That was already ruled out for denials and missing files, and the newer errors had been left out of the rule.
Now a bad row or an untyped key from another driver's worker is retried too. If its cause lasts, a worker of this command meets it.

Both seeds pass (measured), and `only_its_own_workers_halt_a_run` has all four errors.
