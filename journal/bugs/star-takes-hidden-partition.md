# A shell's `t/*` took a hidden copy of a partition

- **Found by:** an independent tester (a model), as a lead.
- **How it showed** (measured): `_backup_dt=1/` or HCatalog's `_SCRATCH0.1234/` beside `dt=1/` doubled rows, with exit 0.
- **Cause:** [Such folders](lone-hidden-folder.md) were doubted only within one INPUT, and HCatalog's names were unknown.
- **Fix:** Across INPUTs, a folder `_name=value/` is refused beside a partition that lacks its column. `_SCRATCH0.*` and `_DYN0.*` count as staged.
- **Test:** `a_star_of_a_shell_takes_no_hidden_copy_of_a_partition` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost** (reasoned): To sort both on purpose takes two jobs.

## `t/*/*` still took one

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `y=2025/_backup_dt=1/` doubled rows, with exit 0, once `y=2026/` was named too.
- **Cause:** Only the first folder below the INPUTs' common root was looked at.
- **Fix:** Neighbours are compared at every depth.
- **Test:** `a_deeper_star_takes_no_hidden_copy_of_an_inner_partition` in the same file.
- Other hidden folders are the subject of [a later fix](star-takes-hidden-folder.md).
