# The docs promised that `--declare-lost` empties a disk from before an upgrade

- **Found by:** an independent tester (a model).
- **How it showed:** A store in a fleet of one copy got back its own older disk from 0.3.0. With `--declare-lost`, its keys still answered 503.
- **Cause:** Such a folder does not name its fleet, so it cannot be told from another fleet's, which must not be emptied.
- **Fix:** The refusal stays. The store's message already named the way on, an empty folder with `--declare-lost`, and now
  `docs/internals/local-cloud.md` does too.
- **Test:** None is new, since the program is unchanged.
- **Cost:** None.
