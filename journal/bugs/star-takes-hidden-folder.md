# A shell's `t/*` took a hidden folder beside plain files, and `t/*/*` one inside a partition

- **Found by:** independent testers (models), who tried the [fix for hidden partitions](star-takes-hidden-partition.md).
- **How it showed** (measured): `t/*` named `_backup_v=1/` beside `a.csv`, and `t/*/*` named `y=1/_backup/` beside `y=1/dt=1/`. Their rows were sorted too, with exit 0.
- **Cause:** A folder that is named counts whatever its name, and only `_name=value/` beside another partition was doubted.
- **Fix:** Local INPUTs are refused if one leads through a folder whose name starts with `_`, another through a visible entry beside it, and one pattern could have given both.
  A pattern names all its matches. So if the narrowest pattern for the two also matches data that is not named, the user chose them, and they are sorted.
  So are a hidden folder alone, hidden folders together, folders whose names start with `.`, and anything in S3, where no shell expands a pattern.
- **Tests:** `a_star_of_a_shell_takes_no_hidden_folder_beside_other_input`, `neither_a_link_nor_a_result_beside_it_hides_that_star` and
  `a_hidden_folder_that_no_star_has_named_is_sorted` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost** (reasoned): Who names a hidden folder and all that lies beside it must rename it, or sort it by itself first. The folders on the way to such a pair are listed once more.
- **Limits:** A *file* such as `_a.csv` counts if it is named, by a pattern or not. With two stars in one name, as in `*2026*`, the narrowest pattern may be taken too wide, and the folder for chosen.
- **Wrong guess:** That a star cannot be told from a choice. It cannot when the choice is everything, and only that is refused.
- Later fixes deal with [links](link-hides-a-star.md), and with [results and files at different depths](typed-inputs-taken-for-a-star.md).
