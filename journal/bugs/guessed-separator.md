# A wrong separator was guessed

**Found by** an independent tester (a model).

**How it showed.** In Hive's and Athena's text, the 0x02 between a struct's members was taken for the separator, ahead of tabs, commas and 0x01.
Separators such as 0x07 and 0x14 were not found. Either way `--by 1` put 10 before 9, with exit 0. A second tester showed the same with a
title over tabs, or one ragged row among `100;100,50`: a separator was out at its first uneven row.

**Cause.** The first control byte of line 1 came before all others and was never doubted, and only ten of them were looked for.

**Fix.** Every control byte of line 1 is tried, but NUL, CR and ESC. Only 0x01 and ASCII's four separators win outright. If any other fits beside
a second separator, the job is refused and offers `--separator`. A separator fits if nine in ten of the first rows agree on it.

**Tests.** `a_byte_inside_a_struct_is_not_taken_for_the_separator`, `one_faulty_line_does_not_rule_out_a_separator` and `any_control_character_can_be_the_separator` in `crates/cli/tests/jobs/text_doubts.rs`.

**Cost** (reasoned). A file that 0x02 to 0x06 does divide needs `--separator` if its rows also have equal numbers of commas.
