# Checking the tests of 0.11.0

A reviewer (a model) that wrote none of them read the tests that were removed or rewritten since 6d13babc, and that [two](checking-the-tests-of-0.10.0.md) [earlier](checking-0.11.0.md) reviews and [a third](checking-the-faster-exchange.md) do not name.
It ran the inputs of the tests that `text_merges.rs` had lost. **One deleted test had guarded against a loss that was back:** [`--unique` dropped a row](bugs/later-conversion-forgets-folders.md). That is mended.

0.10.0 withdrew two demands on purpose: that a later release [re-enacts an old job](old-releases.md), and that a result [remembers its guesses](one-schema.md). Tests of those may go.

## Checks that were restored

| test | what had happened | now |
| --- | --- | --- |
| `text_merges.rs`: `a_result_that_is_converted_later_remembers_its_folders` | d64089b2 deleted it, when results [forgot their spellings](spellings-of-folders.md). 9f3fcfb2 [brought the refusal back](spellings-across-weeks.md), but not for this case, and not the test. | Restored in `test_spellings.py`, with more cases, and with the fix in 6bb0739d. `true` beside `TRUE` stays out, since they are one value. |
| the same file: `a_merge_makes_no_two_folders_one_value`, half of `a_link_to_a_part…`, and `07` in `a_folders_value_is_not_respelt…` | They went in the same way. The product refuses all but the last again, and nothing tested that. | The first two are restored. `07` now joins integers by a documented rule, and `test_a_padded_folder_is_not_dropped_for_a_stored_digit` guards its rows. |
| `upgrade.rs`: `each_release_is_told_by_its_protocol` | It paired eleven versions with ten protocols, and so passed over 0.10.0. | It checks all eleven (65968ed0). |
| `test_neighbours_share_a_file` | It no longer looked for open uploads, since MinIO lists other buckets' too. | It looks for the job's own (b3650dda). |

## The others

These were judged by reading.

| test | change | verdict |
| --- | --- | --- |
| `a_cancelled_job_stays_so…` (ba20b599) | The run that times the commit is set up as those that race it. | As strict. The search and both assertions are the same, and the second shows that the race is met. |
| large late editions (2192c987) | A trial counts with a damaged part, and needs no late write. | As at 6d13babc, and weaker than for a few hours in between. No late write of a 4 MB part has been seen on real processes. The small twin still demands one. |
| a jammed worker with peers (19f21965) | It is new, and gives its neighbours' helper two parameters. | It closes the gap that the last review named, and has a control that is copied. The neighbours' arguments are the same. |
| `upgrade.rs`: `verify --input`, "Already sorted", a lost manifest that is stored again, and `status`'s command for a job of 0.2.0 | Removed, or turned into refusals that must name the release and change nothing. | Withdrawn on purpose. Every fixture must still open, verify and merge, and two releases were added. `clean` may add less than before. |
| `old_spellings.rs` | Deleted. | Withdrawn on purpose: its notes came from the records of 0.3.0's jobs. The changelog of 0.10.0 says that a stored `4.1` is that number. |
| `other_jobs.rs`, `text_doubts.rs`, `converted_types.rs`: one test each of an old release's rules | Deleted. | Withdrawn on purpose. An empty manifest of 0.5.0 must still verify. |
| `stated_limits.rs`, `text_doubts.rs`, `tables/guesses.rs` | `""` is a value, and sorts first. `c=` and the null folder both stay, where they were refused. | As strict: each demands the exact rows, under a rule that the changelog gives. |
| `text_merges.rs`: an empty folder beside the null one | Other words in the refusal. | As strict. |
| `transformed_format.rs` | Every table has one format, where options raised it. | As strict, with the same options. Its name said 9, and it demands 10. |
| `functions/sizes.rs` | One more size. | As strict. |
| `converted_types.rs`, `tables/folders.rs` | `--type` converts Parquet, and a key of mixed kinds needs `:text`. | As strict. Each follows the error's advice to the right rows. |
| `automation.rs`, `bad_input.rs`, `memory.rs` | A `--file-size` is too large only under `--keep-together`. | As strict, since other files may now exceed a worker's memory. |

## Changed last

| test | change | verdict |
| --- | --- | --- |
| `test_only_the_needed_bytes…` (00b7031b) | Of the attempts at one split, only the one that read most counts. | Fair, with the same bound. It no longer fails on a slow worker's backups, which are not its subject. |
| `nearly_sorted.rs` (d17fd6ed) | `passes` must hold without the drivers' records. | Stricter. |
| the checker's tables (55265d29, 1298e1f9) | Helpers moved, and a stand-in may restart. | The same rules. Only a trial that has restarted its store is judged as having incomplete logs, and one new scenario excuses one finding, which is a known issue. |
| the simulator's judge, and the busy histories (f65b2a7d) | A part counts as finished under any edition, and five seeds must move one. | Stricter, on the same seeds. |
| `upgrade.rs` and `test_old_releases.py` (be52e9ce) | They also open the fixtures of 0.11.0. | Only additions. |
