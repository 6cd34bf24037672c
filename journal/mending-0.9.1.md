# What 0.9.1 mended, and what is left

[Each bug has a page](bugs/README.md#mended-or-found-for-091), and [one table](recorded-issues.md) has every older issue with its verdict.
Independent testers (models) worked in three waves. Again each wave of fixes made new bugs.

| they tried | finds | recorded histories of real processes |
| --- | --- | --- |
| 0.9.0 | 12 | 668, with 2,383 results |
| the first fixes, up to f51550c9 | 12, mostly regressions | 208, with 771 results |
| the second, b5e6ab40 | 4, of which two were regressions that lost rows | 300, with 2,143 jobs and 1,063 results |

Every recorded result was right. The last checker caught 1,349 of 1,349 planted errors. It flagged six histories: two passed `--max-cost`, and it read four as no bugs.
Of the 200 scripts for 0.7's bugs, 186 passed on b5e6ab40, nine showed known issues, and five could not judge.
**No tester has tried the two fixes after b5e6ab40:** the last rule for links, and the guesses that a result hands on.

[The rule for links](bugs/repointed-link-doubles-a-table.md) did worst. It weighed bytes to tell a moved folder from next week's, and two testers made it skip rows. It now takes only a whole copy for a move.

## Tried in vain

Beside [those of 0.9.0](mending-0.9.0.md#tried-in-vain):

| bug | attempt |
| --- | --- |
| `--where` skips a folder whose rows have their own value | [Skipping none read 52 times as much.](bugs/own-value-in-a-skipped-folder.md) |
| a week of CSV's nulls loosens declared strings | [CSV cannot tell a null from an empty string.](bugs/guess-covers-declared-strings.md) |
| a late part on a store with no multipart uploads | [A copy from `_work/` fails too.](bugs/late-part-where-aborts-are-denied.md) |

## Not reached

- Wrong answers with a fix left to try: [declared strings after a merge with JSON](bugs/merge-with-json-loosens-nested-strings.md), [the rest of the `NA` strings](bugs/sorted-words-become-nulls.md), and legacy times in zones such as `PST`.
- [Several commands pass `--max-cost`](bugs/many-sorts-pass-max-cost.md). Seven scripts about the bill and the limits still show.
- Two refusals that 0.9.0 did not have, for [a link](bugs/repointed-link-doubles-a-table.md) and for [booleans that are all null](bugs/folder-beside-own-values.md).
- Leads: three times a test's `sort` died of a signal with no message, on a busy machine. A lone stand-in starts on a cut journal, and serves an older state. Flat and partitioned text results differ under `--where` for words that mean null.

## CI

[The bill's failures were traced](what-the-bills-judge-got-wrong.md): one excuse is gone, and one is capped at 92%. [Three time limits are looser](checking-the-tests-of-0.9.1-again.md).
A full run on f51550c9 failed only in [a test of memory](bugs/page-cache-sways-the-workers-peak.md). The Rust tests of 0.9.0 passed twice under a load of about 100.

## What it cost the main job

0.9.1 was not timed. By reasoning it adds a few reads to a job on S3, and two for each file where uploads cannot be listed. [0.9.0's cost beside 0.7](uploads-that-can-be-revoked.md) was measured.
