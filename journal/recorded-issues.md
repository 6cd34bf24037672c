# What became of the 144 issues that 0.7 recorded

A model drew them from the documents, the journal and the tests of 44907103. Other pages cite their numbers. "Fixed" with no version means 0.9.0.
The verdicts are the maintainers' own. Two independent checkers, [one](checking-the-tests-of-0.9.0.md#claims) and [another](checking-the-tests-of-0.9.0-again.md#claims), have gone over those that they name.

| entry | what it is | verdict | where or why |
| --- | --- | --- | --- |
| K1 | `cancel` deletes a result that lost records | fixed in 0.8.0 | its script passes |
| K2 | late repair damages a sound part | fixed in 0.8.0 | its script passes |
| K3 | part written again after its check | fixed; tried in vain for a one-piece upload | [page](bugs/part-written-again-after-its-check.md): a wait catches it on the stand-in, but S3 dates an upload by its opening |
| K4 | manifest lists a part lost meanwhile | no fix possible | [page](bugs/manifest-lists-a-lost-part.md) |
| K5 | store hides writes or drops conditions mid-job | no fix possible | the store is the only witness |
| K6 | Spark on S3 overwrites a commit | fixed | [page](bugs/spark-copies-over-a-version.md) |
| K7 | rolled-back rows are not taken again | no bug | [page](lake-limits-and-peers.md) |
| K8 | a file that every listing omits | no fix possible | [page](lake-limits-and-peers.md) |
| K9 | MinIO's object hides its folder | no fix possible | [page](bugs/minio-marker-hides-its-folder.md) |
| K10 | lake table whose log is unseen | fixed in part: files named like a table's are refused; with other names, or a log elsewhere, nothing tells it from a plain folder | [page](bugs/unseen-log.md) |
| K11 | named Databricks file, folder unlistable | fixed | [page](bugs/unseen-log.md) |
| K12 | `--skip-lines` on a file without the title | fixed in 0.8.0 | whole files; losing its first rows is as in DuckDB and pyarrow |
| K13 | a header's second line as a row | fixed in part | [page](bugs/second-header-line-as-row.md); not in a small unsampled file |
| K14 | renamed file is taken again | no bug | [page](lake-limits-and-peers.md) |
| K15 | --unique sees only new rows | no bug | [page](lake-limits-and-peers.md) |
| K16 | a wrong `--record-size` is believed | no bug | [page](rules-beside-peers.md); no peer |
| K17 | `3.10` becomes 3.1 | fixed for merges; no fix possible alone | [page](bugs/merge-takes-a-version-for-another.md) |
| K18 | `Week 9` and `0xe40` sort as text | tried in vain (`0xe40`); no bug for words | [page](bugs/hexadecimal-key-as-text.md) |
| K19 | a cut line closed by a later quote | no bug | [page](rules-beside-peers.md) |
| K20 | a cut object takes the next | no bug | [page](rules-beside-peers.md) |
| K21 | a rejected record widens a type | fixed in 0.8.0 | does not repeat |
| K22 | folders skip files whose rows differ | tried in vain | [page](bugs/own-value-in-a-skipped-folder.md) |
| K23 | false statistics are trusted | no bug | [page](rules-beside-peers.md) |
| K24 | `--where` depends on the sample | fixed | 0.8.0, and [page](bugs/word-among-sampled-timestamps.md) |
| K25 | `Oslo,,` or `#` as a title | no bug | [page](rules-beside-peers.md) |
| K26 | `Obst,Farbe` under `--by 1` | no bug | as GNU sort; DuckDB differs |
| K27 | quotes between tabs | no bug | [page](rules-beside-peers.md) |
| K28 | `7` equals `7.0` | no bug | [page](rules-beside-peers.md) |
| K29 | `NA` is null; `--unique` on those | fixed (`--unique`); tried in vain (the null) | [page](columns-left-as-they-are.md) |
| K30 | a time without an offset is UTC | no bug | [page](rules-beside-peers.md) |
| K31 | half pairs, `fee`/`Fee`, renaming | fixed | [page](bugs/half-pair-replaced-unasked.md), [page](bugs/spellings-joined-unasked.md); DuckDB renames too |
| K32 | ordered categories and metadata are lost | tried in vain earlier; not reached again | [page](bugs/ordered-categories.md) |
| K33 | a copied part loses its mark | no bug | [page](rules-beside-peers.md) |
| K34 | mixed JSON keeps quotes; nulls become string | no bug | [page](lake-limits-and-peers.md) |
| K35 | `_a.csv` as the lone INPUT | no bug | [page](rules-beside-peers.md) |
| K36 | `verify` compares 4 KiB between files | fixed | [page](bugs/verify-clips-long-keys.md); its clauses on stability and shared reading were not reached |
| K37 | input with no checksum keeps earlier damage | no fix possible | nothing to compare with; Parquet ranges not reached |
| K38 | tiny compressed files as lines | no bug | [page](rules-beside-peers.md) |
| K39 | Python ignores a misspelt `False` | fixed in 0.8.0 | a misspelt `None` still means no option |
| K40 | a flag twice keeps the last | no bug | [page](rules-beside-peers.md) |
| K41 | a bad row's `line` can be null | no bug | [page](columns-left-as-they-are.md); `offset` locates the row |
| K42 | 17 differences between two state machines were never rerun | not reached | needs two old builds |
| K43 | whoever may invoke a function uses its role | no bug | That is how Lambda grants rights. The role reaches only the deployed locations. |
| K44 | no test enforces an IAM policy | not reached | It needs AWS. |
| K45 | a writer to OUTPUT can forge a result | no bug | they can rewrite the manifest too |
| K46 | phrases of input stay in `_job/` | not reached | [two designs, neither sound](results-left-as-they-are.md) (reasoned) |
| K47 | workers may list whole buckets | no bug | Without that right S3 calls a missing key forbidden. |
| K48 | scratch buckets' names can be foreseen | no bug | Every request names the owner. |
| K49 | 1 TB on 500 machines stalled | tried in vain | a simulated overload does not reproduce it; [page](an-overloaded-store.md) |
| K50 | nothing has run on 1,000 machines or AWS | not reached | needs machines that this round lacks |
| K51 | an overloaded store gets more load | fixed | mostly before 0.8.0; remaining gaps are in [page](an-overloaded-store.md) |
| K52 | an unnamed Ctrl-C bug | fixed in 0.8.0 | by reading, the one in [page](tests-that-failed-now-and-then.md); also [page](bugs/ctrl-c-goes-by-ages.md) |
| K53 | a job crawls under dying drivers | fixed | [page](bugs/dying-drivers-crawl.md); open only while nobody watches |
| K54 | a rerun stops at the same bad row | fixed in 0.8.0 | already in 0.7.0: [page](bugs/rerun-adopts-a-worker-without-a-limit.md) |
| K55 | --drop of a column that a week lacks | fixed in 0.8.0 | test_a_week_may_lack_a_column_that_is_to_be_dropped |
| K56 | stops for lost list, changed file, misfit | no bug | going on would double or change rows; [page](bugs/redelivered-without-md5.md) |
| K57 | laptop lists and reads footers | fixed in 0.8.0 | [page](appending-to-a-year.md) |
| K58 | no real catalog tried; audit gaps | fixed in part | SeaweedFS run, and Java's handlers by a tester; no audit under faults |
| K59 | damaged part is read ten times | fixed in 0.8.0 | its script passes |
| K60 | `,,"` outlasts the patience | not reached | [why](columns-left-as-they-are.md) a bound is no fix |
| K61 | `--unique --keep-together` fails on many duplicates | fixed in part | [page](bugs/duplicates-fail-a-sound-job.md); the bounds of time and memory remain |
| K62 | very slow workers never finish a large value | not reached | [it needs other cuts](results-left-as-they-are.md) (reasoned) |
| K63 | full quota outlasts the default patience | open, by choice | [page](what-lambda-leaves-unknown.md) |
| K64 | gen and verify wait for vanished workers | not reached | the one design found costs more than it mends: [page](what-lambda-leaves-unknown.md) |
| K65 | gen and verify misjudge an outage | fixed | [page](bugs/unrecorded-workers-and-the-patience.md) |
| K66 | short patience and a dead connection | no fix possible | [page](what-lambda-leaves-unknown.md) |
| K67 | stopped driver lends no keys | fixed | not reproduced on r0; [page](bugs/local-workers-wait-for-keys.md) |
| K68 | failing credential_process is not named | fixed | [page](bugs/local-workers-wait-for-keys.md) |
| K69 | unsent launches hold up a resume | no fix possible | [page](what-lambda-leaves-unknown.md) |
| K70 | `cancel` refuses without proof of a gap | no fix possible | without its cuts or scratch it looks like a result that lost its records (K1); the refusal names a way on |
| K71 | late part blocks an emptied OUTPUT | fixed | [page](bugs/part-lands-after-its-job.md) |
| K72 | lone lease blocks the next job | fixed in 0.8.0 | since 0.7.0: [page](bugs/late-objects-block-an-emptied-output.md) |
| K73 | held-up taking back stops another sort | not reached | [three designs, none sound](results-left-as-they-are.md) (reasoned) |
| K74 | lost manifest as INPUT advises `cancel` | fixed | [page](bugs/unfinished-input-advises-cancel.md) |
| K75 | named `--memory` too little for unread input | no fix possible | a zstd frame or a row that nobody has read can need any amount |
| K76 | two units of time are refused | no bug | a rule; [page](rules-beside-peers.md) |
| K77 | `:text` on a resume stays a guess | fixed | [page](bugs/text-on-a-resume-stays-a-guess.md) |
| K78 | a row equals a header of numbers | no bug | a rule; its advice now works |
| K79 | empty file on MinIO refused as marker | no fix possible | no request tells it from a marker that hides rows |
| K80 | a late misfit stops the job | no bug | [page](columns-left-as-they-are.md) |
| K81 | a partition of UUIDs fails late | fixed in 0.8.0 | or earlier; refused before the job |
| K82 | a partition's advice names `--by` | fixed in 0.8.0 | or earlier; its tests pass |
| K83 | limits of partitions | no bug | [page](columns-left-as-they-are.md); the case of names was not run |
| K84 | limits of rows and files | no bug | [page](columns-left-as-they-are.md); only the long row was run |
| K85 | a dead name stops a job | no bug | an outage may stop a job with an error |
| K86 | a detached job waits if both drivers are lost | not reached | needs a timer outside the functions |
| K87 | laptop lists a large input in three cases | not reached | speed only |
| K88 | a million folder values cross the link | not reached | speed only |
| K89 | CRC error does not name the file | fixed | [page](bugs/composite-crc-taken-for-whole.md); not for inputs with a stored list |
| K90 | unwatched workers that die before a record are unbilled | not reached | its test still fails as expected |
| K91 | twins and frozen workers pass --max-cost | fixed for twins; open, by choice, for freezes | [page](bugs/twins-do-the-work-twice.md) |
| K92 | refused tries pass --max-cost | fixed in 0.8.0 in part; no fix possible for the rest | every request has a price |
| K93 | --max-cost omits append's listing and commit | fixed | [page](bugs/append-passes-its-cost-limit.md); the half about `status`'s command not reached |
| K94 | bill misses beside frozen workers | no fix possible; the range holds it | [page](bugs/bill-has-no-range.md) |
| K95 | live status misses | no fix possible | the store's clock; the range holds: [page](what-lambda-leaves-unknown.md) |
| K96 | bill after cancel | fixed | [page](bugs/bill-after-cancel.md); cancel's own requests stay out |
| K97 | tiny job whose driver was killed | no fix possible | [page](what-lambda-leaves-unknown.md) |
| K98 | two drivers killed at once are overbilled | no fix possible | bounded by a range; [page](bugs/silent-drivers-have-no-one-bill.md) |
| K99 | a frozen driver is unbilled | no fix possible | bounded by a range; the same page |
| K100 | resume that stops before any write | open, by choice | [page](what-lambda-leaves-unknown.md) |
| K101 | retrieval fee of the driver's sample | fixed | [page](bugs/sample-of-cold-input-is-not-billed.md) |
| K102 | list prices, and costs left out | no bug | a stated scope, docs/reference/aws.md |
| K103 | more than --workers run | fixed in part; no fix possible for long freezes and a twin's start | [page](bugs/slots-forgotten-between-runs.md) |
| K104 | damaged record hides a worker | fixed | [page](bugs/damaged-record-hides-a-worker.md) |
| K105 | probes run beside --workers | fixed for local workers; not reached on Lambda | as K64 |
| K106 | local probes pile up | fixed | [page](bugs/local-workers-wait-for-keys.md) |
| K107 | five workers once under four | not reached | may be [page](bugs/slots-forgotten-between-runs.md) |
| K108 | lost workers hold slots a minute | no fix possible | [page](what-lambda-leaves-unknown.md) |
| K109 | two sorts cost over 1.2 times one | not reached | did not show in 8 more trials; its mark stays |
| K110 | planner does not know partitions | fixed in part | [page](bugs/forecast-refuses-a-filtered-job.md); unsampled partitions are still missed |
| K111 | simulator and forecasts are off | not reached | |
| K112 | killed worker's late part doubles rows | fixed | [page](bugs/part-lands-after-its-job.md) |
| K113 | write finishes after its worker ended | fixed | [page](bugs/part-lands-after-its-job.md) |
| K114 | emptied OUTPUT gets late part or manifest | fixed | the part only; the late manifest was not reached |
| K115 | old versions stay under a damaged outcome | fixed | [page](bugs/versions-stay-under-a-damaged-outcome.md) |
| K116 | killed claim commits beside strangers | fixed | [page](bugs/killed-claim-commits-beside-strangers.md) |
| K117 | late worker leaves an upload open | no fix possible | an opening can land after everyone has ended |
| K118 | records and replaced files stay | not reached | [most have a reader](results-left-as-they-are.md) (reasoned) |
| K119 | half-written parts of 0.3.0 stay | fixed | [page](bugs/half-written-parts-of-early-versions.md); once a day old |
| K120 | a held-up deploy undoes another | no fix possible | IAM has no conditional write (reasoned). |
| K121 | a dry run's location is not remembered | no fix possible | A dry run may store nothing, and says so. |
| K122 | a job resumes only under its version | no bug | Two builds must not share a job. |
| K123 | macOS, arm64 and the release workflow have never run | not reached | It needs those machines. |
| K124 | a deploy with few rights makes less | no bug | It says what it leaves out, and jobs work. |
| K125 | two deploys leave a stray version | not reached | [It is harmless.](bugs/late-publish-gives-another-size.md) |
| K126 | writes are lost with most disks, or under `--no-sync` | no bug | No copy is left that could tell. `--no-sync` asks for that. |
| K127 | a stray folder of 0.3.0 at a first start | no fix possible | [It looks like a sound one](bugs/stand-in-upgraded-fleet-takes-strays.md) (reasoned). |
| K128 | a non-voter's folder of 0.5.0 joins any fleet | no fix possible | [It names no fleet](bugs/stand-in-foreign-folder-takes-part.md) (reasoned). |
| K129 | a stray term of 0.3.0 is missed | not reached | [It has never been seen.](bugs/stand-in-stray-folder-at-an-upgrade.md) |
| K130 | an abandoned disk is served after a restore | not reached | It needs one copy, and a disk that is put back by hand. |
| K131 | versioning misses an upload that is ending | not reached | [S3 does no better.](bugs/stand-in-upload-outlasts-settings.md) |
| K132 | leases need clocks that run alike | fixed for a suspend | [page](bugs/stand-in-lease-outlasts-a-suspend.md) |
| K133 | the stand-in encrypts nothing | no bug | It is a missing feature. |
| K134 | a group with no majority answers 503 | no bug | It must. |
| K135 | leases were lost on 500 machines | not reached | It needs those machines. [One cause of lost leases](bugs/stand-in-503-before-any-fault.md) is mended. |
| K136 | the fleet's test failed CI | fixed in 0.8.0 | [page](making-fault-tests-strict-again.md) |
| K137 | tests were narrowed after failing | fixed in 0.8.0 | [page](making-fault-tests-strict-again.md) |
| K138 | a test demands an empty cell | fixed in 0.8.0 | [page](tests-that-failed-now-and-then.md) |
| K139 | a test of `doctor` failed now and then | fixed by b6410aac, before this list was drawn | [page](measuring-a-deployment.md): its measuring worker had only 3 s of patience |
| K140 | timed tests on a starved machine | not reached | |
| K141 | checker's live bill misses | no fix possible | as K95 |
| K142 | two bills of 106 and 108% | not reached | old build |
| K143 | thin margin in a simulated test | fixed | [page](bugs/bill-after-cancel.md) |
| K144 | CI would outlast its limit on 2 cores | no bug | CI has 32. |
