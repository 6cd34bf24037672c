# Checking the tests of 0.12.0

A reviewer (a model) that wrote none of them read every change to an existing test, checker or model from 0e7f4d76 to 94919559. No unit test under `src` was rewritten, and the simulator is unchanged.
**Six changes were weaker than they had to be.** Their repairs, but for the one in Rust, were run on a build of 0.12.0, and showed no wrong row.

## Not as strict

| test | was the old one wrong? | what was lost | repair |
| --- | --- | --- | --- |
| `test_random_feeds.py` | Only where it dropped rows as duplicates because their file lacks the key. | It left out every such file, also in the 4 of 40 feeds that expect no refusal. | Leave them out only after the refusal. All 40 pass. Of 300, seed 68 is refused needlessly: its duplicates are another file's own nulls. |
| `table_model.py` | No. It is much stricter now, on ties, rivals and kills, in 360 steps for 320. | A look-up of each column at each step, and every `delete` of over half the rows. | Restore both. Two histories took no longer with the look-ups. |
| `tables/tests/laws` | Yes: a converted fraction now needs its type. | Any ordinary case could be asked for it uncounted, even of integers or raw text. | Answer only for fractions under `--unique`, beside a result. |
| `test_a_weeks_first_row…` | Only under `--unique`. | All four cases passed `--no-inherit --restart`. | Only that one does. |
| `test_spellings.py` | Yes: it dropped rows on a guessed type. Its expected failure now passes. | Two folders of one fraction, and a duplicate within one week, went with no successor. | They expect the question, and then the rows. |
| `test_an_equality_delete_finds_a_column…` | Yes, beside an imported file. | Its case of `compact --type` applying a delete by equality. | That case, with no imported file. |

The restored model drew a history that showed a fault of its own. If a rival joins partitions while an `append` waits, it demanded an order among rows that were sorted into different ones. With that mended, all 12 pass.

## The others

These were judged by reading, unless a run is named.

| test | change | verdict |
| --- | --- | --- |
| `commits_form_one_line` | A snapshot with a new field id must have no parent. | Fair. Iceberg's parent is optional, no promise names it, and a rollback would read nulls. Every other snapshot must still be a child, and another rule still holds this one to its predecessor's rows. No forgery shows yet that the new branch can fail. |
| `append_meets_cancel_or_clean` | The append fails just if `cancel` succeeded. | The old demand was withdrawn on purpose. Before the commit it takes either ending, but `test_cancel_tells_the_truth…` fixes which. `clean` alone may no longer end it. |
| the random feeds under kills | Seed 1 loses one file of five. | Needed, since it repeats a missing key. The checks are the same. |
| `test_a_table_does_not_go_back_behind_its_hint` | It writes the hint, where it deleted it. | As strict, and run. A missing hint proves nothing, so the old advice was wrong. |
| two scenarios of upkeep, and `test_known_issues.py` | An excuse and two expected failures are gone. | Stricter. Their successors must pass. |
| `test_ambiguous_input.py`, `test_feeds.py` | A row's own value wins over its folder. | They asserted a loss. The successors demand exact rows, or the refusal. |
| `text_merges.rs`, `test_old_releases.py` | A folder's value for a null, and no added null member. | They asserted bugs. Both are still exact. |
| `test_iceberg_mending.py` | `removed` is 1, and a `delete` shows no sort key. | As strict. The 2 counted a row that was already deleted. |
| `test_iceberg_reading.py` | Another writer's files are merged. | As strict. |
| `test_iceberg_compact.py`, `test_iceberg_erasure.py` | One refusal is now answered. Another needs a file that spans the day. | As strict. |
| `test_iceberg_manifests.py` | It passes over the counts that store ages. | As strict for every column. |
| `year_model.py` | A backfill names its file. | As strict: the same rows, by the documented way. |
| `tests/spark` | It follows the model, and rewrites manifests before an expiry. | The same seeds and steps, with more checks. |
| `test_iceberg_register.py`, `test_vpc.py` | Helpers, and more assertions. | Stricter. |
| `meter.py` | Small dropped writes count as true requests. | Fair, in both bounds and with the same 5%, if S3 bills them, which is only reasoned. It no longer trips on needless second tries, which were not its subject. |
| `test_slow_copies.py` | A copy may be repeated before its answer. | Fair, and run: it fails on 0.11.0, and passes now. |
| `gate.py`, `world.rs`, and four tests' locks | Accepting, priority, and holding second tries. | No assertion or limit changed. |

## Four claims

| claim | verdict |
| --- | --- |
| The control of an earlier script on dotted names is wrong. | True of its `--unique` case, which needed 119,999 distinct rows to be dropped. Its two other cases were run, and pass. |
| A boolean key is no bug. | Its test of `cat`, `verify` and `compact` passes on 0.11.0 and now. Nested booleans and other engines' files were not tried. |
| The manual was wrong to promise `dataset()` of a table. | True. 0.11.0 refused it on purpose, with its reason and a way on. It is a narrower promise all the same. |
| The advice on a dropped column no longer stops a feed. | Sound, and run. Beside an `--include` it advises `--drop` alone, and says what `--remember` would store. Whoever passes that anyway still stops the feed. |
