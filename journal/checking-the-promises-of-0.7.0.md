# Checking the promises of 0.7.0

An auditor (a model) that wrote none of the product listed what the brief and the docs promise, and judged real jobs against that with [the checker](../docs/internals/checker.md).
All figures are measured, on the stand-in and one machine of 32 cores that had other work. It ran no Rust test and no simulated history.

## The promises and their rules

| promise | rules | struck by |
| --- | --- | --- |
| Success follows a stored manifest, whose files hold each input record once, in stable order | `success-means-manifest`, `result-is-the-stable-sort`, `manifest-is-true`, `report-is-true`, `one-outcome` | every sort |
| Spare attempts stay out, and input is never changed | `objects-are-written-once`, `parts-are-only-created-before-the-commit`, `superseded-parts-are-gone-at-success`, `only-output-is-touched`, `input-is-pinned` | `worker-*`, `zombies-*`, races of drivers |
| A restarted driver redoes nothing | `resume-redoes-nothing`, `finished-files-are-kept` | `driver-*`, `resume-*` |
| Trouble in the store is slow or loud, and every command ends | `failures-are-explicit`, `commands-end-within-their-patience` | `store-*`, `outage-*`, `bucket-*`, `every-*` |
| No command and no late write harms a whole result | `committed-result-never-changes` | `rival-*`; new: `result-loses-every-record-of-its-empty-cells`, `mending-lands-after-the-job-has-ended`, `menders-race` |
| Nothing is left behind | `nothing-is-left-behind`, `no-upload-stays-open` | every sort |
| The bill is true, and the limits hold | `bill-is-true`, `*cost-limit-holds`, `workers-stay-within-*`, `records-bypass-the-driver` | `bill-*`, `cost-limit-*` |
| A job outlives its laptop and its cloud drivers, which end with it | `cloud-drivers-end-with-their-job`, and all of the above | `cloud-driver*`, `watcher*`, `--driver cloud` |
| A file has one partition, and lies in its folder | `files-lie-in-their-partitions` | `*@partitioned` |
| Each bad row is set aside once, with its place and text | `bad-rows-are-set-aside-once` | `*@dirty`, `bad-rows-*` |

The rules for Iceberg tables are new. pyiceberg reads every snapshot, with and without the REST catalog, under both drivers. Each table draws whether it has partitions, bad rows, and `--where` with `--drop`.

| promise | rules | struck by |
| --- | --- | --- |
| Each file is taken once and whole | `snapshots-hold-whole-files-once`, `no-file-is-taken-twice`, `success-means-taken` | a kill before and after each write of the commit; lost replies; a commit that arrives after its command's death; `cancel` and `clean`; a finished sort that is damaged |
| No writer's commit is undone | `commits-are-never-undone`, `versions-are-created-once` | rival appends and compactions; appends and deletes by pyiceberg; a failing catalog |
| `compact` leaves one sorted run, and files are listed truly | `compaction-leaves-one-run`, `files-are-sorted-and-truly-listed` | all of those |
| `--json` and `_rejected/` are true | `commits-are-reported-once`, `taken-files-bad-rows-are-kept-once` | all of those |
| Only the table is touched, and only it is left | `only-the-table-is-touched`, `only-the-table-is-left` | all of those; a loser that writes on, and is killed |
| A sort of a table keeps to its snapshot | the scenario's own | an append and a compaction before its `resume` |

Not judged under faults: `--select`, `--unique-by`, ill-typed rows, `--allow-cut-files`, `compact --where`, the bill of `append`, expired snapshots, and a relay's 12 hours.
Nor is a rollback by another tool, or a taken file that changes.
The checker's tables have few files. So no fault strikes the volumes of over 128 taken files, or the workers that find new ones among over 1,000. A test of rival appends has both.
No scenario stages a relay's `copies.json`, which a simulated history does.
No scenario stages four of the last fixes: a partitioned result's lost manifest, a lone lease, a partition column with no values, and a misread file that outlasts a driver. Rust tests do.

## The five runs on the release

**No record was lost, doubled or misplaced in any, and no table was wrong.** The fifth followed the last two fixes: a2943b37, to `append`, and fad1f95b, to Ctrl-C. The first two each played every scenario that its checker had.
No limit, timing, workload or seed was changed for them, and a failed trial counts as failed.

| program | checker | `BASE` | trials | jobs and tables | failed | others that showed a marked known issue | functions killed | table commits struck | time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9e3f1313 | 9e3f1313 | 2000000 | 1,404 | 1,498 | 4 | 9 | 1,729 | 325 | 1,152 s |
| fdde1d7a | 439d473d | 3000000 | 1,404 | 1,495 | 19 | 10 | 2,521 | 339 | 1,391 s |
| 1c320086 | 1c320086 | 4000000 | 1,404 | 1,476 in the trials that passed | 9 | 13 | 2,126 | 339 | 1,949 s |
| ab9c22c7 | ab9c22c7 | 5000000 | 1,404 | 1,472 in the trials that passed | 11 | 4 | 1,885 | 334 | 1,083 s |
| a19c40cc | 1417a8d6 | 6000000 | 1,404 | 1,489 in the trials that passed | 7 | 9 | 2,002 | 344 | 1,179 s |

The load of the first two was mostly 100 to 185. The second run had more of it, which may be why more of its bills missed. Its two further fixes touch only the input of `append` and deletions of over 4,000 names.
The third ran at a load of mostly 80 to 255. It had more marks, so its count of failures cannot be compared with theirs. The fourth had two marks fewer than the third, and a load of mostly 70 to 195. The fifth had the fourth's marks, and a load of mostly 80 to 230.

```sh
check() { python3 -m tests.promises --seed $((BASE + $1)) --sample $2 --jobs $3 "${@:4}" & }
check      0 420 10 --quick
check 100000 170  7 --only '*@partitioned'
check 200000 100  4 --only={'*@dirty','bad-rows-*'}
check 300000 114  5 --only={'cloud-driver*','watcher*'}
check 400000 260  5 --only={'append-*','compact-*'}
check 500000 200  5 --only='*@'{csv,csv-gzip,jsonl,to-parquet,parquet,ties,zstd,packed}
check 600000 140  5 --driver cloud --only={plain,everything-at-once,free-for-all,two-drivers,cancel-mid-job,over-tls,\
store-{slow-down,slow-ack,internal-error,stall,lost-reply,lost-manifest-reply,conflict,request-timeout,cut-body,flip-intermediate},\
store-{failed-delete,storm,closes-idle-streams,keeps-parts-damaged},outage-longer-than-a-worker-lives,uploads-hang,\
worker-{kill,kill-mid-upload,kill-after-put,mass-kill,out-of-memory,slow,pause,invoke-twice,vanish},\
dead-names-from-{the-start,mid-job},bucket-{dead,denied,deleted}-from-mid-job,bill-{when-calm,under-kills},\
intermediate-{lose,corrupt}-object,input-flipped-on-the-way,result-file-lost-under-a-live-driver,every-reply-is-swallowed,\
versioned-bucket-keeps-no-intermediates,outcome-lost-after-the-commit}{,@partitioned,@dirty}
```

These are all the failures of the first two runs. A seed's first digit tells its run. All but the last two are [known issues](../docs/reference/known-issues.md).

| trials | what was seen | cause |
| --- | --- | --- |
| Under `--driver cloud`: `worker-kill-mid-upload`, 2600091 and 3600050, and `@partitioned`, 3600003 and 3600004; `worker-kill-after-put@partitioned`, 2600096, 3600023 and 3600024; `everything-at-once@partitioned`, 3600000 | No end within 150 s, so no result was judged. | The kills struck 26 to 39 drivers in each. |
| `worker-kill-mid-upload@partitioned`, 3100039 | The same, under a laptop. | A successor uploads all of a cell's files again, up to 22, and 15% of uploads kill it. New: `partitioned-cells-keep-their-stored-files`. |
| `watcher-is-overtaken-by-a-restart`, 3300012; `cloud-drivers-give-up`, 3300007 | A driver stayed for 14 s and 11 s, where 10 are allowed. | It took over just after the commit, and had the parts read again. New. |
| `cancel-without-a-bucket@zstd`, 2500014 | `cancel` refused a job that lacked a part. | It finds no proof of that while a scratch bucket is dead. New: `cancel-without-a-bucket-and-a-part`. |
| `cancel-without-a-bucket-and-a-part@partitioned`, 3100130 | The same, with the bucket back. | Under `--unique` it [may have no proof](bugs/unnamed-cell-taken-for-unmade.md). |
| `everything-at-once@csv`, 2000094; `malformed-row-under-faults`, 3000217 | `_job/.probe` stayed until `clean`. | A write that was held up landed after its deletion. |
| `cloud-driver-is-killed-in-the-commit`, 3000110 and 3300005 | Bills of 93% and 94.5% of the requests. | In the first, the killed driver had not saved 26 of the 51 that are missing. The rest was not traced. New. |
| `cloud-drivers-in-an-outage`, 3000009 | 92% of the GB-seconds. | Two drivers ended during the outage, when they could save nothing. New. |
| `cloud-drivers-under-everything`, 3300002 | 79% of the GB-seconds. `status` was right 5 s later. | The standby was frozen as the job ended. |
| `bill-under-kills@zstd`, 3500026; `second-driver-joins@parquet`, 3500025 | 106% of the requests, and of the GB-seconds. | Estimates for workers that were killed or still running. |
| `live-bill-of-many-workers@zstd`, 3500151 | 105.4% of the requests, after the driver's death and the workers' end. | Not traced, and it has no mark. The marked live bill reached 198% in this run. |
| `intermediates-damaged-between-drivers@packed`, 3000046 | The scenario crashed. | It tried to flip a bit of an empty blank. The checker is mended. |

Since those two runs, marks excuse the lone probe everywhere, the bills of `cloud-driver-is-killed-in-the-commit` and `cloud-drivers-in-an-outage`, and the former's late end. So CI and a full run print those findings, and do not fail by them.

These are all the failures of the third run. The first two rows were known issues.

| trials | what was seen | cause |
| --- | --- | --- |
| Under `--driver cloud`: `worker-kill-mid-upload`, 4600008 and 4600009; `worker-kill-after-put`, 4600019, and `@partitioned`, 4600088 | No end within 150 s, so no result was judged. | The kills struck 33 to 39 drivers in each. |
| `cloud-drivers-under-everything`, 4300021 | 89% of the GB-seconds. `status` was within 5% after 7 s. | Three drivers were frozen, and one outlived the `sort`. |
| `append-free-for-all@local`, 4400039 and 4400041 | A hidden temporary file stayed in `_skysort/`. | An `append` was killed while it wrote a record there. Later appends and compactions did not remove it. New. |
| `cancel-without-a-bucket-and-a-part@partitioned`, 4100132 | `cancel` and `clean` refused a job that lacked a part, with the bucket back and no `--unique`. | A cell that has its list and any file counts as whole. The list is not read. New. |
| `cost-limit-counts-across-resumes@partitioned`, 4100097 | The control, which meets no fault, was stopped by a limit of twice its forecast. The limit held. | The forecast of $0.0017 [leaves out](../docs/internals/open-issues.md#--max-cost-and---workers) each partition's file. It had stored and read 252, for about $0.0014. New as a failure. |

These are all the failures of the fourth run. "The old build" lacks the fixes that followed the third.

| trials | what was seen | cause |
| --- | --- | --- |
| `worker-kill-after-put@partitioned` under `--driver cloud`, 5600067 | No end within 150 s, so no result was judged. | The kills struck 31 drivers. Known. The other four trials with such kills passed. |
| `cloud-drivers-under-everything`, 5000176, 5300005 and 5300009 | 90%, 87% and 76% of the GB-seconds. `status` was within 5% after 3 to 6 s. | A frozen driver outlived each `sort`. Known, but 76% is the worst of these runs. |
| `one-step-can-never-be-stored@partitioned`, 5100058 | A stop after 28 s with no progress, where `--patience 10s` allows 20. The resume succeeded. | A gzip file's worker tried the homes of its spills in turn for 20 s, and the patience then ran out. The old build takes 28 s too. **New, and it breaks promise 6.** |
| `bad-rows-pass-a-raised-limit`, 5200017 | Two stored cells were made again, and the store refused them. | A doubled invocation had stored them, as in 918016 below. |
| `resume-keeps-the-cost-limit@partitioned`, 5100005 | No stop within 150 s, as one worker at a time crawled on. The next resume stopped at 63% of the limit. | The limit is twice the forecast, which now prices partitions: $0.0075, up from $0.0040. The old build passes. |
| `cost-limit-while-the-store-stalls@partitioned`, 5100019 | The job finished at 88% of its limit, but the scenario demands a stop. | The same: $0.0054, up from $0.0020. The old build passes. |
| `append-that-has-lost-is-killed`, 5000158 and 5400021 | The loser ended before its trap. The table was right, and nothing was left. | The scenario ran a rival for each copy of a held write. Each rival now deletes the loser's folder. The old build reached the trap in 20 of 20. |
| `rival-killed-halfway`, 5000217 | `--restart` refused a result that lacked a part. | The job finished with seven workers, before its trap at the eighth. The scenario then deleted that part itself. |

These are all the failures of the fifth run.

| trials | what was seen | cause |
| --- | --- | --- |
| `worker-kill-mid-upload` under `--driver cloud`, 6600001 | No end within 150 s, so no result was judged. | The kills struck 44 drivers. Known. |
| `cloud-drivers-under-everything`, 6000182 | 89% of the GB-seconds. `status` was within 5% after 6 s. | A frozen driver outlived the `sort`. Known. |
| `bill-on-arm64@partitioned`, 6100044; the control of `cost-limit-counts-across-resumes@partitioned`, 6100051 | 113% and 110% of the requests, and 111% and 109% of the dollars, **with no fault**. Both results were right. | Spare attempts ran until the end, and the bills were estimated. The first's two left no record, so `status` was as wrong once they had ended. That is new. |
| `live-bill-of-many-workers@zstd`, 6500075 | 106% of the requests, after the driver's death and the workers' end. | As 3500151, and not traced. The marked live bill reached 241% of the dollars. |
| `resume-keeps-the-cost-limit@partitioned`, 6100129 | No stop within 150 s, as up to three workers crawled on. The next resume stopped at 64% of the limit. | As 5100005. |
| `blank-stands-for-a-full-file`, 6000214 | The scenario crashed before its damage, so no result was judged. | It needs a blank, and this job had no empty cell. The checker is not mended. |

No scenario stages the last two fixes, so the auditor also ran the scripts of the tester (a model) that had found their bugs.

| case | ab9c22c7 | a19c40cc |
| --- | --- | --- |
| A volume of taken files holds another's bytes. | Its files were taken again, says the tester. | `append` fails, and the table keeps its 270 rows. |
| The version that beat a stopped `append` is deleted. | `append` succeeded without the file's row, in the tester's log. | It takes the row once. |
| Ctrl-C comes 0.1 to 0.45 s into a second `sort`, whose first was killed. | 6 of 21 said that another driver was at work, and left the job running. | None of 77 did, and 50 stopped the job. The other 27, all within 0.29 s, said only "Interrupted." and left it running. |

## Earlier runs

1,147 trials ran from seeds 910000 to 922999, on 952ff005, b8ce4da0 and 073de72b, at a load of 110 to 230. Of those 27 failed. None lost, doubled or misplaced a record.
Beside them, the two scenarios for the known losses both lost a result's data on 952ff005, and pass since the fixes.

| trial | cause | outcome |
| --- | --- | --- |
| `cloud-drivers-share-a-full-quota`, 911037 | A standby retired while its driver was already gone, so two detached jobs stood still. | fixed by 6efad589 |
| `append-free-for-all@catalog`, 913001 | A losing batch that had all its parts was deleted without its intermediates. | fixed by 1c40d39c |
| `append-free-for-all`, 913003 | A losing compaction ran on after its batch was cleared away, and its files stayed. | fixed by 1c40d39c, unless the loser is killed: `append-that-has-lost-is-killed` |
| `bad-rows-get-their-limit-late`, 911012 | A resume failed with the error of a worker that had no limit. | fixed by 43ef6d5d |
| `bucket-dead-from-mid-job@dirty`, 911018 | Each look tried four homes in the dead bucket in turn, which outlasted a patience of 20 s. | fixed by 2d2dad4b |
| `worker-kill-after-put` and `-mid-upload` under `--driver cloud`: 912013, and seven from 920000 | The kills strike the drivers too, and the job crawls past 150 s. | known issue |
| `cloud-driver-is-killed-in-the-commit`, 918003 | The bill had 86% of the requests, and the successor took 13 s to finish. | newly listed |
| `live-bill-of-many-workers@ties`, 916000; `driver-wakes-beside-its-successor@partitioned`, 910087 | Estimates beside running workers: 137% of the dollars, and 106% of the requests. | known issue |
| `zombies-wake-after-the-end`, 914002 | Nine workers of eight: one was frozen before its first record. | known issue |
| `every-reply-is-lost-with-many-files@partitioned`, 910079 | Nine workers of seven, since those that list keep no record. | newly listed |
| `repairs-under-other-faults`, 914053 | A killed driver's probe landed late, and stayed until `clean`. | newly listed: `probe-lands-after-its-drivers-death` |
| `bad-rows-pass-a-raised-limit`, 918016 | A driver handed out a cell that a doubled invocation had stored 4 s before. | waste, which breaks no promise |
| `append-free-for-all@local`, 913000 to 913003 | The new rule misread a local path. | checker mended |
| `bad-rows-get-their-limit-late`, 911011 | A cloud driver that refuses input was denied the laptop's longer sample. | checker mended |
| `bill-of-cold-input`, 914036 | The checker priced HEADs of cold input as standard ones. | checker mended |
| `restart-overtakes@ties`, 919074 | The scenario demanded a restart of a job that had stored all its parts. | checker mended |

The checker also metered a `sort` that had nothing to do into later bills, which the docs leave out. It no longer demands that.

## The changed tests

| test | change | verdict |
| --- | --- | --- |
| `live-bill-of-many-workers` | It lost its nine forms. | **Weaker. Three are restored.** The six tables were refused at 32 MiB, and judged nothing. `ties`, `zstd` and `packed` run, and the first missed by 37%. Its live bill now has a known issue's mark, and its other two are judged. |
| Expected failures for dropped floats, and for `1` beside `"1"` in a partition | They assert a refusal and its way on. | Fair. The first allowed any failure, and is stricter. The second no longer asks that the two come back apart, but they cannot be merged unasked. |
| `read_back::nor_does_one_whose_write_is_held_up` | Replaced by a write that lands after the job. | Fair: it stages the loss itself. A live worker can still write over a part that was put back by hand, and then reads it back. |
| Two unit tests of `mending.rs` | Removed with their loop. | Fair: a lost write is now tested on the stand-in. |
| `lost_outcomes`, a job that never made its blanks | `cancel` must refuse if the parts are the whole result. | Fair: the old assertion demanded the loss. |
| Expected failures for `append --drop`, UUIDs and advice; `test_random_feeds.py`; `only_its_own_workers_halt_a_run` | Fixed, or more cases. | Stricter. |
| `test_deploy_functions.py` | A right moved from the drivers to the workers. | As strict. |
| `World::run_to_rest` | After 30 s, one counted invocation may be missing from the log. | Fair for a wait. It no longer shows by the way that `status` counts one too many. |
| The year of appends in `test_iceberg_append.py`, by 4c68de47 | With no catalog, its reader retries one error of pyarrow's. | As strict: the faults and assertions are the same. The loop has no bound, so a lasting error of that kind would hang it. |
| `a_late_lease_does_not_hold_up_the_next_job` | No longer an expected failure. | Stricter. It demands success and the right result, also with a real lease in both stores. |
| `a_misread_file_that_takes_longer_than_a_shift_to_read_again_is_sorted` | No longer an expected failure. | Stricter. It demands success under the same faults. As before, it does not compare the result. |
| Three tests in `partitions.rs`, and two in `histories.rs` | New. | They replace nothing. The first ignores the exit codes of `cancel` and `clean` where they store the manifest again, but compares its bytes. |

These changed after the third run. The auditor read them, and ran only the scenarios.

| test | change | verdict |
| --- | --- | --- |
| `lost_outcomes::nor_is_a_table` | Under `--keep-together`, one of up to five jobs must have an empty cell. | As strict. Each job meets every other assertion, and the first failure ends the test. No promise gives a job an empty cell. |
| `a_job_at_its_cost_limit_is_not_joined_again` | It first deletes the workers' records. | **Narrower.** The assertions stay, but it drops the case in which only those records show that the limit is reached. A resume then joins, and stops. The docs allow that, but this test no longer shows what it spends. |
| Twelve fills in the stand-in's tests of copies | They ask again after a 503, for up to 120 s. | **Weaker** on whether a healthy fleet takes every write at once. With two copies only a fleet of three must now, and none of 5, 10 or 12. As strict on safety: the faults and assertions stay. The cause of CI's 503 is not proved. |
| `only-the-table-is-left` | It allows `_skysort/lost-*`. | **Weaker**, and more than the docs need: it checks neither that a mark is empty nor that its batch lost. A loser's files still fail it. |
| `append-that-has-lost-is-killed`, `partitioned-cells-keep-their-stored-files` | They lost their marks. | Stricter. |
| Five expected failures of `append`, three of `sort` or `clean`, and one history | They must pass. | Stricter, with their old limits. The three still call `expect`, which fails a test that has no mark. |
| `rival-killed-halfway`, by a19c40cc | It takes no part from a job that has been cleaned up. | Fair: it demanded success after a loss that nothing can mend. |
| `append-that-has-lost-is-killed`, by a19c40cc | It runs one rival. | The auditor wrote this change, so gives no verdict. It passes 20 of 20, and the old build fails 5 of 5 by `only-the-table-is-left`. |

These changed after the fourth run. A second auditor (a model), which wrote none of them, judged them.

| test | change | verdict |
| --- | --- | --- |
| `append-that-has-lost-is-killed` | It runs one rival. | As strict. Its trap and rules stay, and no later rival can clear up for the product. The old build fails 5 of 5 new seeds, and the fifth run passed 6 of 6. |
| `rival-killed-halfway` | It takes no part once the clean-up has begun. | Fair, and slightly narrower: a part that is lost after the clean-up's mark, but before its deletions, is no longer staged here. |
| `only-the-table-is-left` | No batch in a snapshot may be marked as lost. | Stricter: a forged record fails it. The checker's own forgeries do not cover that. Any other name that begins with `_skysort/lost-` still passes. |
| `list/tests/divided.rs` | Its lists and volumes are named by their hash. | As strict: the cases and assertions stay. |
| The expected failure for the forecast of partitions | They begin late in a file, where `--where` hid them before. | Fair. The new job costs over 20 times its forecast. The old one did not show the issue: its forecast is 29 times its cost. |

## A later failure in CI

`everything-at-once@csv`, seed 0, once failed at c4ffea16. A worker stored its last record in its second home after the clean-up, and was killed at that write; `clean` removed it.
The rule excuses a killed worker's late write, but compared the log's name without its home to the listing's name with it. It now compares both with their homes. The saved record fails the old rule and passes the new.

The rule excuses more than what was written. It takes any name that a killed function tried to write or delete after the outcome, even if the store refused.
A deletion in any home excuses the name in the first. Forged records showed both. After `clean`, this rule excuses nothing.
