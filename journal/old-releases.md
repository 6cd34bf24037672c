# Reading old data, and re-enacting no old job

## The problem

Up to 0.9.1, each release tried to do for an earlier job what that job's own release would have done:

| command | what it re-enacted | what that took |
| --- | --- | --- |
| the same `sort` of a finished result | the survey, by the old rules for reading rows | an `Edition` in each request, and a second listing |
| `verify --input` | all the reading of the input | the same, in about 20 branches of the readers |
| `clean` or `sort`, once the manifest is lost | the manifest, byte for byte | up to six encodings, tried against the outcome's CRC; the old choice of a format; old bindings kept in their old shape |
| `status`, `resume` | the command that began a job which had stored none | 108 lines that guessed a spec |

So each fix of a wrong answer had to keep the wrong answer behind a switch, and no field of `Table` could change, since that changed a manifest's bytes.
It did not even hold: a result of 0.8.0 under `--unique` could not regain its manifest, and that was a known issue.

## The decision

What users have stored opens in every later release. What a job *did* is left to the release that did it.
`engine/src/driver/earlier.rs` refuses, before the input is judged or a cloud driver is started, and names that release. `core/src/formats/legacy.rs` reads.

| choice | taken | rejected (reasoned, not built) |
| --- | --- | --- |
| the same `sort` of a finished result | Exit 1: it is finished, unchanged, and only its release can compare it. | "Already sorted" unchecked claims what nobody looked at. Comparing only the spec and the list of files would pass a result that has one of the old release's wrong answers as this release's. |
| `verify --input` | Refused for any other release's job. | Allowing it for fixed-width records would be right today, and is one more case to keep true. |
| a result whose `_job/` is gone | Every new table has format 9, so a lower one is old. Fixed-width records have no rules to differ. | The release's name in the manifest would change the main job's format for nothing. |
| a committed job with no manifest | Refused. `sort --restart` records the loss, and `clean` then deletes the intermediates and keeps the parts. | Cleaning at once would take away what its own release needs to finish it. |
| `""` as a key, which was a null and is now a value | `Manifest::form_of_files` reads an old result of CSV or TSV as if it had `--null ''`. | Adding that word when the manifest is parsed would make nulls of its other columns' empty strings when it is an INPUT. A flag in the readers would be `Edition` again. |

## What stays, and why

| code | reason |
| --- | --- |
| `legacy/session.rs` | `status` and `report` show what a job of 0.1 or 0.2 cost |
| `fate/legacy.rs` | a manifest from before 0.4.0 has no checksum but the one in its outcome, and an empty one from before 0.6.0 names no job |
| temporary files without an ending, and the OUTPUT on a ticket | `clean` must find an old job's leftovers, and spare its original's |

The guess was that most of `legacy*` served re-enacting. Of its 382 lines, only the guessed spec and two questions of a protocol did. The rest reads.

## Lines

Counted by `wc -l` and `git diff --numstat`, with comments and unit tests, for the two commits that made this change.

| source | 6d13babc | after |
| --- | --- | --- |
| `core/src/formats/legacy*` and `engine/src/fate/legacy.rs` | 382 | 288 |
| `engine/src/driver/earlier.rs`, the refusals | 0 | 88 |
| the rest: the choice of a format, `encode_as_committed`, frames of format 1, and branches in the driver | | 102 fewer |
| all | | 108 fewer |

Most of the gain is elsewhere, and follows from this: `Edition`, `EarlierKeys`, `EarlierBindings` and the readers' branches can go, and a manifest's types can change.

## The fixtures

`tests/interop/fixtures/make.py` has a release store results of formats 1 to 8, an unfinished job, two Iceberg tables and a stand-in's folder.
For 19 results it records what that release's `cat` and `files` printed, whole and by key, and what sorting the result again gave. Later releases must print the same.
Six of them fail on a build that sorts `""` as a value and lacks `form_of_files`. So whoever merges a result without sorting it again must mind that an old one may have `""` last.

The first test assumed that sorting a result again gives the same rows. It does not: a partition's folder becomes a column. Recording the old release's answer needs no such model.
A local table and its list of taken files hold absolute paths, so that fixture is unpacked at one fixed path under `/tmp`, with a lock.
