# A header above columns of text was sorted as a row

- **Found by:** independent testers (models). The [first fix](guessed-header.md) left it.
- **How it showed** (measured): `name,town` and `ann,Oslo` with `--by 1` gave two rows, with exit 0.
- **Cause:** Only numbers and timestamps told a header from a row.
- **Fix:** `csv/naming.rs` refuses a first line of distinct words, none of which recurs in its column, if one is a usual name of a column, or is unlike eight or more values below it: they all have
  digits, capitals or marks, or one length, or they all recur. Workers have no rows to compare with, so they refuse a file that starts with mostly usual names.
- **Tests:** `a_header_of_only_text_is_no_row_if_keys_are_numbers` and `rows_of_only_text_need_no_option` in `crates/cli/tests/jobs/text_signs.rs`.
- **Wrong guess** (measured): One usual name was enough, which refused the row `Ivy,Riga,order`. Now half the words must be such names, unless all start in one case.
- **Cost** (reasoned): A file without a header whose first row has such a sign by chance needs `--no-header`. For one trait of one column, in rows of random order, that chance is at most 1 in 9, and falls with the rows.

## What is left, and why no fix exists

These two calls of pandas write the same 21 bytes, `Obst,Farbe\nApfel,Rot\n` (measured):

| call | `--by 1` must give |
| --- | --- |
| `DataFrame({"Obst": ["Apfel"], "Farbe": ["Rot"]}).to_csv(index=False)` | one row, below its header |
| `DataFrame([["Obst", "Farbe"], ["Apfel", "Rot"]]).to_csv(index=False, header=False)` | two rows, `Apfel` first |

One command on the same bytes has one outcome. The second file is used as documented, since numbered keys are how a user says that there is no header, and it sorts rightly today.
An [auditor](../checking-the-changed-tests.md) noted that both could be refused. That would stop the second, and with it every list of words or names, to catch a command that says the wrong thing of the first.
So there is no fix that keeps clear input working with no new option. [Other tools do no better](../limits-that-peers-share.md), so the manual states it.

**Checked** by another [auditor](../checking-the-changed-tests.md#changes-since-050) (a model). The bytes are the same, and the header is sorted as a row with exit 0 (measured). That shows that no guess can be right, and not that no fix exists.
**A small, safe fix is left to try:** with numbered keys and two or more columns that are all text, ask for `--header` or `--no-header`, as is done for `0,1`. Lists of one column would go on working, and such tables would need `--no-header`.

**Not taken.** The docs say that numbered keys mean no header, and every table of text that is sorted so today would stop. The old bug needs a command that goes against the docs, so it is the lesser harm.
