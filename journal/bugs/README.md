# Bugs

Each page says who found the bug, how it showed, its cause, the fix, its test and its cost. All were mended in 0.4.0 to 0.12.0 unless the page says otherwise, and some were made by those fixes.

## Choosing and reading the input

- [On moto, a file that was uploaded in parts could not be sorted](composite-crc-taken-for-whole.md)
- [On MinIO, a marker `export10` beside a file `export9` hid its folder](minio-marker-beside-a-numbered-file.md)
- [Text with a control character was sorted as fixed-width records](control-separated-text-as-records.md)
- [An answer whose XML ended early was taken for all of it](cut-xml.md)
- [Files that Databricks had replaced were sorted as rows](databricks-replaced-files.md)
- [A shell's `t/*/*` took staged files](deeper-star-takes-staged-files.md)
- [A store that ignored If-Match could pass off another version of the input](etag-not-compared.md)
- [Files that the patterns left out stopped a sort](excluded-files-stop-a-sort.md)
- [One small gzip file made every plain file indivisible](gzip-makes-plain-files-whole.md)
- [Hive's transactions went unnoticed behind links, and with long ids](hive-behind-links.md)
- [A late file's error offered only `--restart`](late-file-advice.md)
- [A link hid a star that named a hidden folder](link-hides-a-star.md)
- [A link to a part was not read as its manifest says](link-to-a-part-guessed.md)
- [A link to a damaged part was merged](link-to-a-part-unchecked.md)
- [A part that was itself a link went unchecked](linked-back-part-unchecked.md)
- [A file with two names was sorted twice](linked-file-sorted-twice.md)
- [A report's own name, and links, still led new files into the input](links-lead-logs-into-the-input.md)
- [A local file that was rewritten in mid-sort committed as a mix](local-rewrite-unnoticed.md)
- [A table whose log was out of sight was sorted with its replaced rows](log-out-of-sight.md)
- [Logs and reports were written into the input](logs-written-into-the-input.md)
- [A hidden `_backup_v=1/` with no partition beside it was sorted](lone-hidden-folder.md)
- [A merge took a damaged or overwritten part of an earlier result](merge-takes-damaged-part.md)
- [On MinIO, an empty object hid the folder of its name](minio-marker-hides-its-folder.md)
- [On MinIO, ordinary empty files were taken for markers](minio-refuses-empty-files.md)
- [Misreads stopped a file with a large row group](misread-in-large-row-group.md)
- [Ten misreads in a row passed for damage in the store](misreads-called-damage.md)
- [Frequent misreads stopped a job, and a rotten file was blamed on the workers](misreads-stop-a-large-split.md)
- [Frequent misreads stopped a merge of many large `.dat.zst` files](misreads-stop-a-merge-of-zstd.md)
- [Input that was deleted in mid-job had the kind `setup`](missing-input-called-setup.md)
- [Replaced files were sorted if they were named as INPUTs](named-files-skip-their-markers.md)
- [A numbered folder was taken for Hive's](numbered-folder-taken-for-hive.md)
- [An empty object `raw` hid all of `raw/`](object-hides-folder.md)
- [OUTPUT could lie behind a link in an INPUT](output-behind-link.md)
- [`append` lost, doubled or changed some of a week](append-misread-a-week.md)
- [Partitions lost their rows, or their column](partitions-lost.md)
- [A pattern hid a broken or unfinished result](pattern-hides-broken-result.md)
- [Patterns did not match as in a shell](patterns-drop-files.md)
- [A shell's `*` made rows of skysort's records, and named parts skipped their manifest](shell-star-names-records.md)
- [A small sound file that was always misread was called damaged](sound-input-called-damaged.md)
- [Hidden copies of a partition were sorted as rows](staging-folders-become-rows.md)
- [A shell's `t/*` took a hidden folder beside plain files, and `t/*/*` one inside a partition](star-takes-hidden-folder.md)
- [A shell's `t/*` took a hidden copy of a partition](star-takes-hidden-partition.md)
- [A shell's `p/*` sorted a partition of Hudi with its replaced rows](star-takes-hudi-partition.md)
- [A tar of fixed-width records was sorted with its headers and padding](tar-sorted-as-records.md)
- [INPUTs that were typed by hand were refused as a star's](typed-inputs-taken-for-a-star.md)
- [A misread of input without a CRC was committed](unchecked-misread.md)
- [Replaced and uncommitted files of other tools were sorted](unnoticed-tables.md)
- [One misread made `verify --input` call a sound result damaged](verify-input-misread.md)
- [A wrong `--record-size` that divides every file's size is sorted as given](wrong-record-size.md)

## Text, and columns from folders

- [Half of a TSV's first name was left out as a title](first-name-torn-as-a-title.md)
- [The second line of pandas's header was sorted as a row](second-header-line-as-row.md)
- [Converted amounts with a `+` passed for phone numbers](signed-amounts-pass-for-phone-numbers.md)
- [`--to parquet` gave one column the name of another](trimmed-name-takes-anothers.md)
- [`--format lines` committed compressed bytes as lines](binary-files-as-lines.md)
- [Blank lines that were rows, or the ends of rows, were dropped](blank-lines-dropped.md)
- [Backslashes that Spark had doubled stayed doubled](doubled-backslashes.md)
- [Durations in weeks or words, beside a stray word, or after the sample sorted as text](durations-in-weeks-or-words.md)
- [Durations were sorted as text](durations-sort-as-text.md)
- [Durations with bare days sorted as text](durations-with-bare-days.md)
- [`--unique` dropped `c=/` for the null partition](empty-folder-dropped-for-null.md)
- [A table's result with no rows could not be sorted again](empty-result-as-input.md)
- [An escaped line break tore a row of one column](escaped-line-break-in-one-column.md)
- [A result without a header could not be sorted by the number of its folder column](folder-column-has-no-number.md)
- [A folder's value was respelt to join a result's integers](folder-value-respelt.md)
- [`--unique` dropped the rows of one folder for another's](folders-equal-under-unique.md)
- [Rows with one value, above the header, were left out as a title](rows-dropped-as-a-title.md)
- [A header was sorted as a row, or a row was taken for the header](guessed-header.md)
- [A guessed quoting of TSV still dropped and joined rows](guessed-quoting-drops-rows.md)
- [A guessed quoting joined, tore or dropped rows](guessed-quoting.md)
- [A wrong separator was guessed](guessed-separator.md)
- [A header was a row if files had one row each, or a stray word stood below it](header-in-files-of-one-row.md)
- [A header above columns of text was sorted as a row](header-of-only-text.md)
- [A later header with a year in it was a row](header-with-years.md)
- [JSON members `ID` and `id` beside a folder `id=` panicked a worker](json-key-beside-a-folder.md)
- [A misspelt JSON key was accepted if the sample had no whole record](json-key-unchecked.md)
- [Numbered labels were refused as durations](labels-refused-as-durations.md)
- [The byte order mark of a joined file became part of a key](later-byte-order-mark.md)
- [A header in a later file was sorted as a row](later-header-as-row.md)
- [Latin-1 text was refused as zlib, ORC or Brotli](latin-1-taken-for-binary.md)
- [A merge guessed how an earlier result was written](merge-guesses-a-result.md)
- [A merge made one value of two folders, and sorted their numbers as text](merge-joins-folder-values.md)
- [Durations of Polars and Go were still sorted as text](more-durations-sort-as-text.md)
- [Numbers and dates were sorted as text, with no word](numbers-sort-as-text.md)
- [Numbers with a unit were sorted as text](numbers-with-a-unit.md)
- [A folder's `4.1` joined the `4.10` of a result of 0.3.0](old-result-joins-folder-values.md)
- [A result was refused by the `--by` that made it](own-result-refused-for-units.md)
- [A result's key was guessed again from its sorted start](result-key-guessed-again.md)
- [A row that equals a header of numbers stops the job](row-equals-header.md)
- [CSV lines of `,,"` held a job far beyond its patience, and no file was named](search-for-a-split-outlasts-workers.md)
- [A tiny Arrow file, and gzip after text, were sorted as lines](small-binary-files-as-lines.md)
- [Spark's TSV with a `#` was refused](spark-hash-refused.md)
- [The record of another split's columns was believed](swapped-columns-record.md)
- [A line above a header was left out with no note, if its worker died](title-note-lost.md)
- [A database's `""` between tabs turned quoting on](two-quotes-between-tabs.md)
- [CSV with a Windows folder before a blank line was refused, whatever the options](windows-path-refused.md)

## Parquet

- [A key of JSON's booleans was stored as strings](boolean-key-becomes-strings.md)
- [A key of JSON stored `1` and `"1"` as one string](json-key-merges-number-and-string.md)
- [`cat --key` refused a timestamp that `cat` had printed](cat-far-years.md)
- [`cat --key` missed a float of 16 bits](cat-misses-half-floats.md)
- [`cat` wrote other values than a Parquet result held, and missed keys](cat-parquet-values.md)
- [Numbers that a conversion kept as text were later sorted as text](converted-numbers-sort-as-text.md)
- [Converted ids that outgrew their padding sort as text (not fixed)](converted-padded-ids-sort-as-text.md)
- [Converted phone numbers needed `:text` as a key](converted-phone-numbers-refused.md)
- [A result that was converted later joined folder values](converted-result-joins-folders.md)
- [`--unique` dropped a row of folders that had been converted later](later-conversion-forgets-folders.md)
- [`--type x=date` moved a value with an offset to another day](date-with-offset.md)
- [Files that stored one decimal in two ways were refused](decimal-stored-two-ways.md)
- [`--format parquet` panicked on an input with no bytes](empty-input-as-parquet.md)
- [A Parquet result with no rows listed the type `text`](empty-result-lists-text.md)
- [A Parquet result with no rows lost its columns when it was sorted again](empty-result-loses-columns.md)
- [A folder's value could not join floats of 32 bits](folder-beside-32-bit-floats.md)
- [Spark 2 and Spark 3 files were refused for the calendar of their folders](folder-date-has-a-calendar.md)
- [Folders' values were refused, changed or merged in Parquet](folder-values-beside-parquet.md)
- [A key that was guessed to be of doubles changed late values](guessed-double-changes-values.md)
- [`--type x=json` took half of a surrogate pair from CSV](half-pair-as-json.md)
- [A late value that did not fit its type was blamed on nanoseconds](late-misfit-blamed-on-nanoseconds.md)
- [A late `3` among `4.0` failed a conversion](late-whole-number-among-doubles.md)
- [The manifest garbled keys that are bytes or UUIDs](manifest-binary-keys.md)
- [One NaN hid a file's rows from DataFusion](nan-hides-rows.md)
- [DuckDB's `-nan` and `.0353` made strings of a column of doubles](negative-nan-makes-strings.md)
- [A week whose text key was all null could not be merged](null-key-blocks-a-merge.md)
- [Ordered categories became unordered](ordered-categories.md)
- [Parquet's notes were dropped, or put on other files' rows](parquet-notes.md)
- [A result with no note of Spark's refused files of Spark 2](plain-result-refuses-spark-2.md)
- [A result of Spark 2 files refused later dates](results-dates-have-a-calendar.md)
- [Results whose columns got different types were refused with no way on](results-with-different-types.md)
- [`--to parquet` rounded whole numbers to doubles](rounded-whole-numbers.md)
- [Two numbers became one double](two-numbers-become-one-double.md)
- [Doubles that other engines printed became strings, and `cat` missed them](two-spellings-of-a-double.md)
- [`--type` missed a JSON member in another case](type-misses-a-member.md)
- [VARIANT columns that were shredded differently gave an unreadable result](variant-shredding.md)
- [After `--to parquet`, `verify --input` said that another input matched](verify-forces-types.md)

## The shuffle

- [Blocks that change places passed every check](blocks-change-places.md)
- [`--unique --keep-together` divided a small value that had very many duplicates](duplicates-divide-a-small-value.md)
- [`--unique --keep-together` failed a sound job of 40 MB](duplicates-fail-a-sound-job.md)
- [Empty parts could not be made again, or were made again and again](empty-parts-made-again.md)
- [A flipped bit in an index's length failed a job for good](flipped-index-length.md)
- [With no `--file-size`, `--keep-together` divided small values](keep-together-at-the-defaults.md)
- [`--keep-together` divided small values](keep-together-divides.md)
- [`--keep-together` made a file that slow workers never finished](keep-together-outlasts-slow-workers.md)
- [A large split gave up under kills](large-split-gives-up.md)
- [Workers seldom lived to the end of a long split](long-split-dies-at-its-records.md)
- [A misread run was merged after its cuts had been placed](misread-runs.md)
- [In a storm of refusals, a stored run was taken for lost](refused-heads-lose-a-run.md)
- [A resumed job made finished cells again](resume-remakes-cells.md)
- [In a storm of refusals, one slow HEAD had a stored run taken for lost](slow-head-in-a-storm-loses-a-run.md)
- [A slow store failed a job on compressed files for good](slow-store-fails-job.md)

## The commit, and clearing up

- [`cancel` deleted every version of a result whose manifest could have been undeleted](cancel-overlooks-a-deleted-manifest.md)
- [`cancel` trusted the order in which cells end](cancel-trusts-the-order-of-cells.md)
- [The half-written parts of a killed local job of 0.3.0 stayed](half-written-parts-of-early-versions.md)
- [A cancel whose record the store lost deleted a committed result](lost-cancel-deletes-a-result.md)
- [An OUTPUT in a scratch bucket was accepted, and `undeploy` deleted the result](output-in-a-scratch-bucket.md)
- [Advice went in circles for a result without manifest and outcome](advice-for-a-lost-result-goes-in-circles.md)
- [`cancel` deleted a result that had lost its manifest and its outcome](cancel-deletes-a-swept-result.md); now [the parts are the evidence](../parts-as-evidence.md)
- [A changed part was committed when its evidence was lacking](changed-part-commits.md)
- [A driver that woke deleted the record of a job that another was running](claim-taken-from-a-running-job.md)
- [`clean` deleted what could have mended a lost part](clean-makes-loss-final.md)
- [The clean-up deleted other programs' files, and missed one of its own](clean-up-by-prefix.md)
- [A job that lost a part just before its clean-up could never end](commit-without-its-mark.md)
- [A committed job that had lost a part could not end once its input had changed](committed-job-with-changed-input.md)
- [Ending a copy of a job wiped the original, and a downloaded one panicked](copy-wipes-original.md)
- [`clean` deleted the parts of a sort that exited 0, if the record of its commit was damaged](damaged-outcome-of-a-commit.md)
- [An empty result was called damaged beside the bare record of its own job](empty-manifest-names-no-job.md)
- [A table's empty result was called damaged once its outcome and its mark were gone](empty-result-needs-its-records.md)
- [A result that had lost its records and one blank was cancelled](lost-blank-gives-up-result.md)
- [`cancel` took a cell that no record named for one that nobody had made](unnamed-cell-taken-for-unmade.md)
- [`clean` missed a part that a partitioned result never had](partitions-lost-manifest.md)
- [Two ended jobs could not be cleared, and nothing said why](ended-jobs-that-stay.md)
- [Records of one key could change places in a fixed-width result unnoticed](equal-keys-swapped-in-a-result.md)
- [A label with a flipped bit was believed](flipped-label.md)
- [After OUTPUT was emptied, two jobs shared one outcome](jobs-share-an-outcome.md)
- [A refused sort kept its claim, and its retry committed beside another program's files](kept-claim-commits-beside-strangers.md)
- [Where many workers were killed, a job stopped as its parts were being read](kills-stop-the-reading-of-parts.md)
- [A late `cancel` deleted a committed result](late-cancel-deletes-result.md)
- [Late commands deleted a moved result's files, or began a job beside it](late-commands-harm-a-result.md)
- [A late manifest with no files passed for the next job's result](late-empty-manifest.md)
- [Late objects blocked an OUTPUT that had been emptied](late-objects-block-an-emptied-output.md)
- [A late repair wrote over a part that had been checked and committed](late-repair-overwrites-a-part.md)
- [A late write that mended a committed part could land on the sound one](late-mending-lands-on-a-sound-part.md)
- [A damaged part was read ten times before it was made again](damaged-part-read-ten-times.md)
- [A claim that is taken back late stops the sort that has taken it up](late-take-back-stops-a-job.md)
- [A late worker deleted parts of a result that was being moved](late-worker-deletes-moved-result.md)
- [Pruning old versions undeleted an earlier job's records](latest-version-deleted.md)
- [`cancel` of a local job failed beside running workers, and on a full disk](local-cancel-fails.md)
- [Nothing compared more than 256 bytes of a key between two files](long-keys-between-files.md)
- [An outcome that the store lost stopped the sort with a false reason](lost-outcome-stops-a-sort.md)
- [One flipped bit in the manifest made `cat` answer wrongly](manifest-unchecked.md)
- [A merge believed an earlier version's manifest that had a flipped bit](merge-believes-old-manifest.md)
- [On MinIO, a sort into the name of an object blamed its own files](minio-object-hides-the-output.md)
- [A misread outcome let `clean`, `cancel` and the driver delete a result](misread-outcome-deletes-parts.md)
- [Misreads of a stage's record made a committed job count as failed](misread-stage-ends-a-job.md)
- [A file with another extension passed for a part](other-extension-passes-for-a-part.md)
- [Workers that always ran out of memory were tried again for the whole patience](out-of-memory-taken-for-bad-luck.md)
- [A part that the store kept damaged was committed](part-kept-damaged.md)
- [Another tool's partial download was taken for a stage](partial-download-taken-for-a-stage.md)
- [`--dry-run` and `clean` overlooked parts that may be a result](preview-and-clean-overlook-kept-parts.md)
- [An interrupted probe blocked its OUTPUT](probe-blocks-output.md)
- [A refused `sort` first ran the whole old job again](refused-sort-redoes-a-job.md)
- [`--restart` accepted other files, and another manifest](restart-beside-other-files.md)
- [`--restart` over an unreadable outcome deleted a result that was being published](restart-deletes-a-commit.md)
- [A restart over a damaged outcome left the old versions of its parts](restart-leaves-hidden-parts.md)
- [`clean` left a killed driver's probe and temporary files](scraps-of-a-killed-driver.md)
- [On a slow link, the workers never got through the parts that had no receipt](slow-reading-of-parts.md)
- [A sound result was called damaged, and could not be finished](sound-result-cannot-finish.md)
- [Late workers left records behind, or deleted too early](tally-leaves-record.md)
- [Parts that were too much to download were called damaged](unchecked-called-damaged.md)
- [A part that nobody had read back was committed](unread-part-commits.md)
- [A part that was made again need not match its entry](wrong-part-under-manifest.md)

## Memory and size

- [Counting the lines of bad rows outlasted the workers, and a damaged file of them was committed](bad-rows-outlast-workers.md)
- [The planner chose cells that no worker could finish in time](cells-outlast-the-timeout.md)
- [A Parquet file of 101 columns failed on Lambda, and no `--memory` helped](decoder-memory.md)
- [A forged Parquet page could exhaust a worker's memory](forged-page-exhausts-memory.md)
- [After a hung upload, a warm worker passed its memory](hung-upload-keeps-memory.md)
- [A worker of 32 MiB ran out of memory as it tallied](tally-runs-out-of-memory.md)
- [One large note overflowed every invocation, and the job was called resumable](large-note-overflows-a-task.md)
- [Keys longer than the sampled ones killed every worker of a later cut](long-keys-after-the-sample.md)
- [Long keys in Parquet killed every worker of the first pass](long-keys-kill-the-first-pass.md)
- [Long rows failed a job for good when they came in a compressed file](long-rows-compressed.md)
- [Thousands of columns killed small workers](many-columns.md)
- [Parquet files with many schemas stalled the driver, or could never be sorted on Lambda](many-schemas.md)
- [Errors about memory named values that did not work](memory-advice.md)
- [A job took 8 passes, where the limits said 6](more-than-six-passes.md)
- [With huge keys, the `--memory` that an error named was too little for a later merge](named-memory-too-little.md)
- [Parquet with notes of over 4.5 MB failed on Lambda after its first pass](note-too-large-for-lambda.md)
- [The kernel filled released memory again, and a warm worker was killed](released-memory-comes-back.md)
- [A table was accepted with 50 to 58 MiB, and then failed as bad input](small-memory-table.md)
- [Long spans passed a worker's memory, or Lambda's limit on replies](spans-without-a-bound.md)
- [A job of many files could never commit, because its tally ran out of memory](tally-memory.md)

## Scheduling, and what commands say

- [A damaged record hides a killed driver's worker from its successor](damaged-record-hides-a-worker.md)
- [A local sort gave up when all its workers were frozen](frozen-local-workers-stop-a-sort.md)
- [A repeated Parquet `gen` reported other bytes than it had stored](repeated-gen-reports-other-bytes.md)
- [The report counted a worker that had ended beside the one that took its place](report-counts-workers-on-their-way.md)
- [Tests that needed a quick machine](tests-that-needed-a-quick-machine.md)
- [A blank line hid rows that guessed quotes joined](blank-line-hides-joined-rows.md)
- [A damaged stage was called resumable](damaged-stage-resumable.md)
- [Invocations went into a dead connection after a change of network](dead-lambda-connection.md)
- [The docs promised that `--declare-lost` empties a disk from before an upgrade](declare-lost-and-a-disk-from-before-an-upgrade.md)
- [What an earlier release left was misreported](earlier-versions-work-misreported.md)
- [A cell's failures were held against its repair](failures-outlive-a-cell.md)
- [Local `gen` and `verify` waited for a frozen worker, whatever the patience](frozen-local-worker-outlasts-patience.md)
- [A full disk or a closed terminal behind the output made commands panic](full-output-stream.md)
- [A full quota was waited for far beyond `--patience`](full-quota-outlasts-patience.md)
- [`gen` and `verify` waited 15 minutes for workers that would never reply](gen-and-verify-outlast-patience.md)
- [In an outage, `gen` and `verify` take twice the patience (open)](gen-and-verify-take-patience-twice.md)
- [An interrupted `gen` could not always be completed](gen-is-not-completed.md)
- [Workers that started after the patience had run out prolonged it](late-workers-prolong-the-patience.md)
- [`deploy` put a lifecycle rule of the older form beside its own](lifecycle-rules-of-two-forms.md)
- [A job that was finished with `--local` left its ticket](local-resume-leaves-ticket.md)
- [A job that kept losing an intermediate did not always name it](lost-intermediate-not-named.md)
- [A job whose replies were all lost waited two minutes for them](lost-replies-waited-for-twice.md)
- [An idle slot took cells that their worker made all the same](needless-theft.md)
- [A 413, or a time of misreads, failed a job for good](passing-faults-end-a-job.md)
- [The proof did not check the checksum that the manifest lists for a fixed-width file](proof-misses-a-files-checksum.md)
- [Random refusals of reads sank a job](random-refusals-sink-a-job.md)
- [A repeated local `gen` took truncated files for its own](repeated-gen-accepts-truncated-files.md)
- [`sort --restart --json` said `resumable: true`](restart-called-resumable.md)
- [A resume reported an outage because an earlier driver's workers were silent](resume-gives-up-on-silent-workers.md)
- [A driver with no worker of its own did not notice `cancel`](resume-misses-cancel.md)
- [A resume failed with a denial that was over](resume-reports-a-stale-denial.md)
- [A resume under stalled records seemed not to end](resume-under-stalled-records.md)
- [The same local `gen` a second time called its sound files damaged](second-gen-calls-files-damaged.md)
- [A second `sort` of over 1,000 files started a worker](second-sort-starts-a-worker.md)
- [GeoParquet files in different coordinate systems were merged](shapes-of-two-systems.md)
- [An outage shorter than the patience stopped `gen` after the store was back](short-outage-stops-gen.md)
- [Simulated tables' manifests had a CRC of 0](simulated-crc-is-zero.md)
- [The command that `status` printed was not the user's](status-command-is-not-the-users.md)
- [The command that `status` printed failed for a key with a control character](status-command-with-control-characters.md)
- [For a job of an earlier version, `status` printed guesses as the user's words](status-gives-old-guesses.md)
- [`status` gave the wrong size, state or command](status-untrue.md)
- [A job that had only its tally left got no turn in the queue](tally-gets-no-turn.md)
- [A job's ticket stayed after it, and `jobs` listed a job that had been replaced](ticket-stays.md)
- [`gen`, `jobs` and `cancel` took twice their patience](twice-the-patience.md)
- [`deploy` called a versioned scratch bucket up to date](versioned-scratch-bucket.md)

## The bill and the limits

- [On a slow link, healthy uploads were sent twice, and the bill was up to 11% too high](a-small-write-makes-a-link-seem-fast.md)
- [After a handover in the clean-up, `status` showed a stale sum](stale-sum-after-a-handover-in-the-clean-up.md)
- [Two drivers that were killed together were billed to their time limit](killed-drivers-billed-as-cut-off.md)
- [A job took the sessions of an earlier one for its own](earlier-sessions-counted.md)
- [The bill lacked a killed driver's first requests](first-requests-unbilled.md)
- [Seven bills that missed by over 5%](bills-that-missed.md)
- [A rerun with `--max-bad-rows` stopped at the same bad row](rerun-adopts-a-worker-without-a-limit.md)
- [A job crawls when its cloud drivers keep dying](dying-drivers-crawl.md)
- [A job stopped when its records took a cloud driver's whole shift to read (mended in 0.7.0)](records-outlast-a-shift.md)
- [An overtaken `append` that died left its folder](overtaken-append-leaves-its-folder.md)
- [A killed local `append` left a temporary file](temporary-files-in-a-table.md)
- [A standby retired just after its driver had died](standby-retires-from-a-dead-driver.md)
- [A second `sort` paid for a cloud driver that only followed](second-sort-pays-for-a-follower.md)
- [A tally that outlasted a cloud driver's shift never ended](tally-outlasts-a-shift.md)
- [A frozen worker lost its slot just before its time limit](record-newer-than-its-listing.md)
- [Seven more bills that missed by 5 to 8% (open)](bills-that-missed-under-relays.md)
- [One hung upload of the session lost the bill](hung-save-loses-the-bill.md)
- [Stopping at the cost limit deleted last records unread](last-records-deleted-at-the-limit.md)
- [Probes of `gen` and `verify` can pass `--workers` (open)](probes-pass-workers.md)
- [Forecasts and simulations left out the read-back](read-back-not-counted.md)
- [Resumes that `--max-cost` refuses are in no bill (open)](refused-resumes-are-in-no-bill.md)
- [A driver deleted the only trace of a frozen worker, and its successor passed `--workers`](replaced-worker-hidden-from-the-next-driver.md)
- [A slow worker that had been replaced read its parts back, unbilled](replaced-worker-reads-on.md)
- [Running a job again at its `--max-cost` passed the limit](reruns-pass-max-cost.md)
- [A short freeze after a worker's last record was not billed](short-freeze-before-the-reply.md)
- [The bill lacked silent workers, and did not say when it was a guess](silent-workers-unbilled.md)
- [More workers ran than `--workers`](slot-freed-before-reply.md)
- [A slow or stalled laptop link made the bill over twice the truth](slow-link-inflates-the-bill.md)
- [A driver that took over a job as it was cancelled ran too many workers](takeover-of-a-cancelled-job.md)
- [`verify` mispriced retrieval from cold storage classes](verify-misprices-retrieval.md)
- [`verify` billed too few requests for cold files](verify-underbills-cold-requests.md)
- [A worker that the next driver did not know of worked on beside its workers](worker-unknown-to-the-next-driver.md)

## Deploying, credentials and connections

- [After a change of the function's timeout, adding a location replaced the worker](adding-a-location-replaces-the-worker.md)
- [`deploy` called an exposed scratch bucket up to date, and `undeploy` could not delete a versioned one](changed-scratch-bucket.md)
- [Config files that the AWS CLI takes were refused or misread](config-values-cut-at-marks.md)
- [A job's creator that had slept started workers beside its successor](creator-leads-beside-successor.md)
- [A shell ran the `credential_process`, so skysort could act as another identity than the AWS CLI](credential-process-through-a-shell.md)
- [A cut answer from IAM withdrew every earlier location](cut-policy-taken-for-none.md)
- [`AWS_DEFAULT_PROFILE` was ignored](default-profile-ignored.md)
- [A deleted output bucket failed every later `deploy`](deleted-bucket-blocks-deploy.md)
- [`deploy` deleted the tags and lifecycle rules that others had given a scratch bucket](deploy-drops-bucket-tags.md)
- [A failing STS stalled a job whose keys were still good](early-refresh-stalls-a-job.md)
- [A `credential_process` that failed for a second stopped the job](failing-credential-process.md)
- [Local `gen` and `verify` blamed a failing `credential_process` on the store](failing-process-is-blamed-on-the-store.md)
- [FIPS and dual-stack settings missed the requests for credentials](fips-not-for-credentials.md)
- [Five forms of a `credential_process`'s `Expiration` stopped every command](forms-of-an-expiry.md)
- [With `--role`, adding an output took the KMS key off the scratch buckets](given-role-drops-scratch-key.md)
- [With a given role, an added output made an earlier input writable](given-role-forgets-locations.md)
- [The policy for a given role left an input writable, or lacked the scratch buckets' key](given-role-policy-incomplete.md)
- [Three gaps in what a given role's function remembers](given-role-without-tags.md)
- [An error of IAM skipped the guard on a return to skysort's own role](iam-error-skips-the-return-guard.md)
- [A version that was published late gave an alias another size](late-publish-gives-another-size.md)
- [A lost reply ended `deploy` or `undeploy` with an error](lost-reply-ends-a-deploy.md)
- [Object Lock on MinIO was reported as an outage](object-lock-called-outage.md)
- [Under Object Lock, clearing up brought a cancelled job's parts back](object-lock-undeletes-parts.md)
- [One KMS key was refused as two](one-key-called-two.md)
- [skysort could act as another identity than the AWS CLI](other-credentials-than-the-cli.md)
- [A return to skysort's own role forgot an input](own-role-forgets-an-input.md)
- [A profile's endpoint did not reach STS](profile-endpoint-lost-for-sts.md)
- [A `credential_process` that prompts broke every `--local` command](prompting-credentials-stop-local-workers.md)
- [A proxy whose password had `^`, `|`, `{` or `\` was passed over in silence](proxy-password-bypasses-proxy.md)
- [Proxy settings were misread, and a password was sent in the clear](proxy-settings.md)
- [Two deploys at once left scratch buckets without the output's KMS key](racing-deploys-leave-scratch-without-key.md)
- [Seconds with no network stopped a job whose credentials needed refreshing](refresh-without-a-network.md)
- [A rule that replicated only the intermediates was missed](replicated-intermediates.md)
- [`retry_mode = legacy` made the program panic](retry-settings-panic.md)
- [`undeploy --function Skysort` deleted the role of `skysort`](role-in-another-case.md)
- [`undeploy` left every scratch bucket after a missing one](scratch-buckets-past-a-gap.md)
- [Scratch buckets moved to a KMS key that the role could not use](scratch-key-not-granted.md)
- [Requests to scratch buckets named no owner](scratch-owner-not-named.md)
- [A store's self-signed certificate was refused though it was the CA bundle](self-signed-store-refused.md)
- [A silent Lambda or STS held a command for a quarter of an hour](silent-lambda-or-sts.md)
- [An `sso-session` whose name has a space was not found](sso-session-name.md)
- [A stopped `deploy` left an alias that its repetition did not remove](stopped-deploy-leaves-an-alias.md)
- [Ctrl-Z can stop a local `gen` whose keys run out meanwhile (open)](stopped-driver-lends-no-keys.md)
- [A stopped return to skysort's own role erased the given role's locations](stopped-return-erases-locations.md)
- [Two deploys at once lost a location](two-deploys-lose-a-location.md)
- [Of two deploys at once, one undid the other's settings, or failed](two-deploys-undo-settings.md)
- [With `--role`, `undeploy` could leave the scratch buckets for good](undeploy-with-a-given-role.md)
- [A deploy that could not read the function's variables withdrew the scratch buckets](unreadable-function-variables.md)
- [Without `iam:GetRole`, `deploy` left its role as it was and said "up to date"](unseen-role-called-up-to-date.md)
- [Under a web identity, `undeploy` deleted in another account than the AWS CLI's](web-identity-loses-to-keys.md)

## The stand-in cloud

- [A lone stand-in started on half a journal, and deleted the rest of its objects](stand-in-starts-on-a-damaged-journal.md)
- [After a restore, one disk from before it erased the writes made since](stand-in-disk-from-before-a-restore.md)
- [A store on another fleet's folder had its objects erased, and was sent uploads](stand-in-foreign-folder-takes-part.md)
- [Audits vouched for an emptied store that still counted as a holder](stand-in-audit-misses-copies.md)
- [Once its terminal was closed, a fleet never elected a leader again](stand-in-closed-terminal.md)
- [CreateBucket took versioning and Object Lock off a bucket whose record was lost](stand-in-create-unlocks-a-bucket.md)
- [The stand-in destroyed versions, locked ones too](stand-in-destroys-versions.md)
- [After an empty file the AWS CLI stalled, or reported an upload that was not stored](stand-in-empty-upload.md)
- [One failed disk made objects unreadable, though sound copies existed](stand-in-failed-disk-hides-copies.md)
- [The objects of a store whose disk failed while it ran were never copied again](stand-in-failed-disk-not-copied.md)
- [A folder from another fleet erased every acknowledged write of its group](stand-in-folder-of-another-fleet.md)
- [A full disk could not be freed, and a failed one was not routed around](stand-in-full-or-failed-disk.md)
- [One full store stopped a fleet's repairs](stand-in-full-store-stops-repair.md)
- [Uploads to a disk that had just hung took every thread of a store](stand-in-hung-disk-takes-every-thread.md)
- [One disk that hung made a fleet's requests hang, and stopped its repairs](stand-in-hung-disk.md)
- [The stand-in said 200 to locks and checks that it does not serve](stand-in-ignores-locks.md)
- [With a large table, a group that lost its leader never got a lasting one](stand-in-large-table-elections.md)
- [A launcher whose list was in another order denied stored keys, and misplaced new ones](stand-in-list-in-another-order.md)
- [One old version and one lost store made every leader of a group panic](stand-in-old-version-panics.md)
- [With one copy, a folder of another fleet was served in silence](stand-in-one-copy-foreign-folder.md)
- [With one copy, an empty or old disk could go unnoticed](stand-in-one-copy-old-disks.md)
- [A stand-in on one machine acknowledged writes that a power cut could lose](stand-in-power-cut-on-one-machine.md)
- [With a large table and clients that kept asking, a new leader lost its lease](stand-in-requests-starve-the-lease.md)
- [A fleet with more launchers than `--scale-up` passed it](stand-in-scale-up.md)
- [Of two bucket settings that were put together, the stand-in lost one](stand-in-settings-race.md)
- [A long sync passed for a hung disk, and a hung disk could use up a store's threads](stand-in-slow-sync-taken-for-a-hang.md)
- [At an upgrade, a folder of another fleet of 0.3.0 still erased its group](stand-in-stray-folder-at-an-upgrade.md)
- [With a very large table, elections still never ended](stand-in-table-built-under-the-lease.md)
- [The stand-in took operations that it does not serve for a plain PUT or DELETE](stand-in-unserved-operations.md)
- [With one copy, a fleet from before 0.4.0 never learned to refuse another fleet's folder](stand-in-upgraded-fleet-takes-strays.md)
- [With one copy, an upload for a frozen or cut-off store got no reply](stand-in-upload-hangs.md)
- [An upload that was under way when versioning was enabled destroyed the object](stand-in-upload-outlasts-settings.md)
- [A listing of versions left out one that existed throughout](stand-in-version-listing.md)

## Mended or found for 0.12.0

- [`status` advises a refused command for the sort of a table](advice-for-the-sort-of-a-table.md)
- [The advice on a dropped column stored one week's filter](advice-remembers-a-weeks-filter.md)
- [`append` ignores `--null` in Parquet's strings (no bug)](append-ignores-null-in-parquet.md)
- [`--max-bad-rows` set rows aside for a value that was dropped](bad-row-limit-rejects-dropped-column.md)
- [`--max-bad-rows 1%` counted the history](bad-row-share-counts-history.md)
- [`cancel` deleted the files of a restored table](cancel-deletes-a-restored-sort.md)
- [A cancelled `delete` went on](cancelled-delete-goes-on.md)
- [`cat` misread a nested key that has a dot in its own name](cat-misread-a-dotted-nested-key.md)
- [`cat` was out of order after a rollback](cat-was-out-of-order-after-a-rollback.md)
- [A catalog created a table over a folder's](catalog-creates-a-table-over-a-folders.md)
- [`timestamp[us]` and `epoch_s[us]` refused a tenth place](cut-types-refuse-ten-places.md)
- [A damaged bulletin made drivers spin](damaged-bulletin-spins-drivers.md)
- [A damaged list of an expired snapshot stopped every `expire`](damaged-old-list-stops-expire.md)
- [A damaged version passed for a rival's](damaged-token-passes-for-a-rivals.md)
- [After a rollback, a repeated `delete` removed nothing](delete-after-a-rollback-deletes-nothing.md)
- [`delete` lost rows to an old delete file](delete-lost-rows-to-an-old-delete-file.md)
- [`delete` found no string in a column of JSON](delete-misses-json-strings.md)
- [`delete` spared a row that another engine had updated](delete-spares-an-updated-row.md)
- [`delete` judged old files by a column in another case](delete-takes-a-twin-column.md)
- [Rows that delete files had taken were counted again](deleted-rows-counted-again.md)
- ["Pass `--drop` until it has a value" dropped a column for good](drop-for-now-drops-for-good.md)
- [`--drop a.b.c` missed a member `b.c` of `a`](drop-misses-dotted-member.md)
- [A dropped field came back](dropped-field-comes-back.md)
- [A filtered result kept an erased row's key in its job's record](erased-key-stayed-in-the-new-result.md)
- [A late worker left erased rows in a scratch bucket](erased-rows-stayed-in-scratch.md)
- [`expire` deleted an operator's copies and notes](expire-deletes-copies-and-notes.md)
- [`expire` left old versions, and said that none stayed](expire-leaves-old-versions.md)
- [`expire` passed over sorts' folders in silence](expire-passes-over-sorts.md)
- [`expire` made a sound table look damaged](expire-stops-a-commit.md)
- [`--type` changed the values of floats](floats-converted-by-shortest-digits.md)
- [`--where` chose folders by their spelling, and rows by their value](folder-compared-by-its-spelling.md)
- [`register` made a Glue table with no columns](glue-table-has-no-columns.md)
- [Rows such as `#open` are taken for a log's directives](hashtags-are-taken-for-directives.md)
- [An inherited `--drop` spares a field in Parquet's strings](inherited-drop-spares-parquet-strings.md)
- [Catalogs that are built on Iceberg's Java library refused two updates](java-catalogs-refuse-updates.md)
- [Folders such as `k=1.0E7` give JSON strings](json-folders-with-exponents.md)
- [-2147483648 could not join a table's `int`](least-int-refused.md)
- [The loser of a race offered a version from before its pause](loser-of-a-race-starves.md)
- [A job whose record the store had lost blocked its OUTPUT](lost-job-record-blocked-its-output.md)
- [`sort` exited 0 when the store had lost `_SUCCESS`](lost-success-mark-went-unseen.md)
- [One misread bit failed a partitioned merge for good](misread-failed-a-partitioned-merge.md)
- [One misread bit made a merge under `--unique` drop a key's only row](misread-merge-dropped-a-unique-row.md)
- [A misread merge left a file in a partition that no row has](misread-merge-left-a-partition.md)
- [Options saw only the flat one of `a.b` and a nested `a.b`](nested-field-beside-its-namesake.md)
- [A changed column altered what branches, tags, rollbacks and imported files read](new-field-id-nulls-other-snapshots.md)
- [A null partition stopped `compact --unique-by`](null-partition-taken-for-a-null-key.md)
- [`--older-than 3m15d` meant minutes](older-than-takes-m-for-minutes.md)
- [An open sort could not be ended, so an erasure could not be finished](open-sort-cannot-be-ended.md)
- [A command took its own commit for another writer's](own-commit-is-taken-for-a-rivals.md)
- [A run's own option lost to a stored one](own-option-loses-to-a-stored-one.md)
- [A table's partitions were judged by the names of their folders](partitions-judged-by-their-folders.md)
- [`LIKE` on booleans gave every row the verdict of the first](pattern-on-booleans-follows-first-row.md)
- [A period's folders hid a column of the input](period-hides-a-folder.md)
- [`append(unique=False)` still drops rows](python-false-does-not-turn-off.md)
- [Python refuses documented calls, and ignores a misspelt `None`](python-refuses-documented-calls.md)
- [`register` gave a table two homes](register-gives-two-homes.md)
- [`register` misjudged what the catalog had](register-misjudges-the-catalogs-table.md)
- [`register` stranded a stopped first `append`](register-strands-a-first-append.md)
- [One `--remember` undid another](remember-undoes-a-remember.md)
- [A week that renamed a key became one row](renamed-column-collapses-a-week.md)
- [A second header in another order swaps columns](reordered-second-header.md)
- [A repeated `--replace` removed its own rows](repeated-replace-drops-its-own-rows.md)
- [The advice of `--replace` lost rows](replace-advice-loses-rows.md)
- [`--replace` exited 0 and replaced nothing](replace-succeeds-without-replacing.md)
- [The stored keys in another spelling turned `--unique` off](respelt-keys-lose-unique.md)
- [`--restart` makes an earlier release's sound job seem failed](restart-fails-an-earlier-releases-job.md)
- [A restored table refused its week](restored-table-refuses-its-week.md)
- [A driver that died just after the manifest left a large result with no index](result-lacked-its-index.md)
- [A result's format, types and folders were guessed again](results-were-guessed-again.md)
- [A resumed `delete` went by a column's former name](resumed-delete-uses-the-old-column.md)
- [A rewrite committed files that `expire` had deleted](rewrite-commits-expired-files.md)
- [Rewrites changed a row's age](rewrites-changed-a-rows-age.md)
- [A function's smaller sizes stay in its earlier network](sizes-ignore-the-vpc.md)
- [`sort` read the files of a table that had no commit yet](sort-reads-an-uncommitted-table.md)
- [Sound tables were refused, or refused with a false cause](sound-tables-refused.md)
- [A result could not be mended if a partition's column had a space in its name](space-in-a-partition-name-lost-editions.md)
- [A splice reordered equal keys](splice-reordered-equal-keys.md)
- [The stand-in deleted the objects of a partly moved `--dir`](stand-in-sweeps-a-partly-moved-dir.md)
- [A comment in a stored condition hid the run's own](stored-comment-hides-a-condition.md)
- [Stored options kept a column's old type and name](stored-options-outlive-their-column.md)
- [The bounds of strings were read as numbers](string-bounds-read-as-numbers.md)
- [A file was taken under its temporary name, and again under its final one](temporary-name-doubles-rows.md)
- [CSV could not join a table's column of times of day](text-for-times-of-day-refused.md)
- [`cat --from` with a time inside a period skips that partition](time-inside-a-period.md)
- [A manifest with two partitions of one decimal type was called damaged](two-decimal-partitions-were-called-damaged.md)
- [Two expiries at once left a file for good](two-expiries-leave-a-file.md)
- [`--type` was ignored on some columns of Parquet, and on a table as INPUT](type-ignored-on-parquet.md)
- [A week with only one of `fee` and `Fee` was refused (partly open)](typed-twins-stop-the-second-week.md)
- [`_` in `LIKE` matched no letter of Latin-1](underscore-misses-latin-1.md)
- [`compact --unique-by` chose by an order that had been cut short](unique-by-chose-by-a-cut-order.md)
- [`compact --unique-by` ignored an order with nulls first](unique-by-ignored-nulls-first.md)
- [`compact --unique-by` moved equal keys, in two commits](unique-by-moved-equal-keys.md)
- [`--unique` dropped a row by a guessed type](unique-drops-a-guessed-number.md)
- [A damaged or misread control record passed for Ctrl-C](unreadable-control-record.md)
- [The run after an upgrade stored no options if no file was new](upgrade-run-stores-no-options.md)
- [`wait` followed a deleted job for ever](wait-follows-a-deleted-job.md)
- [A weekly merge filtered out its own history](weekly-merge-filters-out-its-history.md)
- [A nested `--type` was called misspelt if `--where` kept no row that has it](where-hides-typed-field.md)
- [White space before the answer to a copy fails it](white-space-fails-every-copy.md)
- [A float was unequal to the number that it holds](whole-floats-compared-by-shortest-digits.md)
- [Writers built on a table that was half restored](writers-build-on-a-partial-restore.md)
- [`cancel` of a draft did not end its `compact --unique-by`](cancelled-draft-of-a-compaction.md)
- [A clash with another worker used up a rewrite](clashes-use-up-a-workers-rewrites.md)
- [Daily results were skipped by folders that their rows contradict](daily-results-skip-late-rows.md)
- [`compact --unique-by` reported duplicates as deleted rows](duplicates-reported-as-deleted.md)
- [`expire` purged young old versions, and deleted others again and again](expire-mishandles-hidden-objects.md)
- [The expiry of a copy deleted the original's files](expire-of-a-copy-deletes-the-original.md)
- [A result of JSON became one row under a new key](json-result-collapses-under-a-new-key.md)
- [A merge of results forgets their root folders](merge-of-results-forgets-root-folders.md)
- [A merge skipped periods of its own history](merge-skips-periods-of-its-history.md)
- [One damaged control record failed a sort](one-damaged-control-record-fails-a-sort.md)
- [A refused `--replace` blocked later ones](refused-replacement-blocks-later-ones.md)
- [A repeated `register` blamed the catalog for an old sort](register-blames-the-catalog.md)
- [A replacement's record kept erased values](replacement-record-keeps-erased-values.md)
- [A folder with a short name of its period was refused](short-period-folders-refused.md)
- [On a busy machine, the bill had tries that never left, and the log lacked some that arrived](tries-that-never-left-were-billed.md)
- [`compact --unique-by` on doubles had no way on with `--where`](unique-doubles-with-no-way-on.md)
- [A filtered result escapes a folder above it (open)](filtered-result-escapes-a-folder-above-it.md)
- [A warm worker kept every page of its program](warm-worker-keeps-its-program.md)
- [On slow links a calm job took its own load for stalls](a-slow-link-passed-for-stalls.md)
- [A cell under 5 MiB ended its file's stream](a-small-cell-ends-a-stream.md)
- [After one late upload a sorter stayed a quarter slower](a-sorter-pairs-its-splits-for-good.md)
- [Backups took the slots that repairs and late groups needed](backups-take-the-slots-of-repairs.md)
- [The expiry of a clone deleted in the folders that it shared with its original](clone-deletes-in-a-shared-folder.md)
- [Ctrl-C waited for a misread bulletin](ctrl-c-waits-for-a-misread-bulletin.md)
- [An erased value stayed unnamed in a folder that only an earlier release wrote to](earlier-releases-folder-goes-unnamed.md)
- [A field that is nested at other dots reads as null](field-nested-at-other-dots.md)
- [A result that the same `--where` made is trusted too far](filtered-results-are-trusted-too-far.md)
- [The manifests of a killed first `append` outlasted an erasure](first-append-leaves-manifests.md)
- [A hedge began a hung upload's patience again](hedge-renews-an-uploads-patience.md)
- [Jobs that started together shared one worker](jobs-that-start-together-get-one-worker.md)
- [One refused record had a job read its input 2.5 times](refused-record-brings-backups.md)
- [`--replace` removed corrected rows that it had no record of](replace-removes-unrecorded-corrections.md)
- [A result among many loses its rows](result-among-many-loses-its-rows.md)
- [A joined file on a slow server stopped its job for good](second-completion-starves-the-first.md)
- [The sorts in a table's `data/` are read as results](sorts-of-a-table-are-read-as-results.md)
- [Workers that ran out of time between two drivers were never judged](timeouts-between-drivers.md)
- [A clone's expiry called its original's live files leftovers](clone-calls-live-files-leftovers.md)
- [A folder of corrections passed for the whole feed](corrections-pass-for-the-whole-feed.md)
- [After an expiry, one replacement blocked those of other days](erased-condition-blocks-other-days.md)
- [An expiry forgot a replacement of 0.11.0](expiry-forgets-an-old-replacement.md)
- [A moved table left erased values unnamed](moved-table-keeps-erased-values.md)
- [An expiry deleted the manifests that a clone had written](original-deletes-a-clones-manifests.md)
- [A day's result has nulls where only some of its files had the folder's column](root-folder-beside-a-partial-column.md)
- [The search of old days stops an append, and hides its plan](search-of-old-days-stops-appends.md)
- [A file that cannot be read counts as lacking a folder's column](unreadable-file-in-a-ruled-out-folder.md)
- [A killed driver left a temporary `_SUCCESS` for good](half-written-mark-of-success-stays.md)
- [`append --where` misses a passing row in a ruled-out folder](search-guesses-a-type-from-old-days.md)

## Mended or found for 0.9.1

[The summary](../mending-0.9.1.md) says which are still open.

- [A merge with JSON loosens declared strings in a struct](merge-with-json-loosens-nested-strings.md)
- [Several commands pass `--max-cost` in an outage](many-sorts-pass-max-cost.md)
- [`cancel` and `status` outlasted their patience](cancel-outlasts-its-patience.md)
- [The clean-up of a local partitioned result deleted other programs' hidden files](clean-up-deletes-others-hidden-files.md)
- [A conversion made strings of a result's nulls](conversion-forgets-a-results-nulls.md)
- [An early Ctrl-C could cancel its job for good](ctrl-c-cancels-a-late-job.md)
- [A damaged file stopped `append`, though `--where` ruled its folder out](damaged-file-stops-a-probe.md)
- [What a dead `doctor` left kept a sort out of its OUTPUT](doctors-leavings-block-a-sort.md)
- [A merge kept a dropped field in a result's strings](dropped-field-stays-in-a-results-strings.md)
- [A `cancel` just before the job was stored could leave it open](early-cancel-leaves-the-job-open.md)
- [Two sorts of a table were refused with no way on](evolved-table-cannot-be-sorted.md)
- [A driver deleted the last records of workers that had finished](finished-worker-loses-its-record.md)
- [A first `append --where` compared times by their bytes](first-append-compares-bytes.md)
- [`append` refused `paid=False/` beside files with their own booleans](folder-beside-own-values.md)
- [Three kinds of folder that 0.8.0 took were wrong or refused in 0.9.0](folders-that-0.8.0-took.md)
- [A result's guess covers another program's strings (partly open)](guess-covers-declared-strings.md)
- [A killed merger of one cell was billed for the reads of twelve](killed-merger-is-billed-for-its-peers-reads.md)
- [Among many kills, `status` gave 91 to 95% of the dollars](killed-twins-lower-the-bill.md)
- [A late part landed where its upload could not be aborted](late-part-where-aborts-are-denied.md)
- [A worker that the commit had ended stopped the repair of a part](late-worker-cancels-a-mend.md)
- [Lasting misreads had a sound job's record called damaged](misread-record-called-damaged.md)
- [A column that `append` added was null in files that `add_files` brought later](name-mapping-lacks-new-columns.md)
- [Guessed strings inside a struct passed for declared ones](nested-strings-lose-their-mark.md)
- [A column of nulls decided a key's type](nulls-decide-a-keys-type.md)
- [Damage from before the commit kept a lost part from being made again](old-finding-blocks-the-mend.md)
- [`--where` misses a row whose own value passes in a folder that fails (open)](own-value-in-a-skipped-folder.md)
- [The page cache swayed the worker's peak memory](page-cache-sways-the-workers-peak.md)
- [A week of CSV kept a dropped field that was printed otherwise](printed-object-keeps-a-dropped-field.md)
- [One refused abort left the other uploads open](refused-abort-ends-the-others.md)
- [`append` took every file again once INPUT's link led to another disk](repointed-link-doubles-a-table.md)
- [`cat` put Spark's early timestamps off in 25 zones](revised-zones-in-the-legacy-calendar.md)
- [Another program's `NA` becomes null in a later merge (partly open)](sorted-words-become-nulls.md)
- [On the stand-in, an upload landed after its abort had been answered](stand-in-aborted-upload-lands.md)
- [A refused sort left its standby's first record](standby-leaves-its-first-record.md)
- [A result that was finished after an upgrade never got `_SUCCESS`](upgraded-result-lacks-its-marker.md)
- [`wait` called a sort cancelled that Ctrl-C had stopped](wait-calls-ctrl-c-a-cancel.md)
- [After a week of nulls, a folder's numbers were stored as strings](week-of-nulls-types-a-folder.md)
- [`--where` skipped the null partition that had its word](word-in-a-null-partition.md)

## Mended or found for 0.9.0

[The summary](../mending-0.9.0.md) says which are still open.

- [`--max-cost` left out the listing and the commit of `append`](append-passes-its-cost-limit.md)
- [The bill of a cancelled job missed by over 5%](bill-after-cancel.md)
- [An estimated bill did not say how far off it could be](bill-has-no-range.md)
- [A cancelled sort hung for its whole patience](cancelled-sort-hangs.md)
- [`cat` put Spark's early timestamps minutes or days off](cat-ignores-the-legacy-zone.md)
- [`cat` gave Spark's early days other names](cat-names-legacy-days.md)
- [`cat` refused a whole Parquet part for one string that was not UTF-8](cat-refuses-a-string-that-is-not-utf8.md)
- [A file could claim another writer's sort order](catalog-numbers-an-order.md)
- [A lower `--workers` did not stop the workers that checked the parts](checkers-outlast-a-lower-limit.md)
- [Under `--unique`, `clean` could not store a lost manifest again](clean-lacks-the-dropped-nulls.md)
- [`clean` waited out its patience twice](clean-waits-twice.md)
- [Beyond 16 columns, `--where` mixed up what they had shown](columns-share-their-signs.md)
- [`compact --where` passed over a month that began on the given day](compact-misses-a-period.md)
- [A later job compared converted figures as strings](converted-figures-compared-as-strings.md)
- [A command that had done its work died of SIGSEGV](crash-at-exit.md)
- [Ctrl-C on a `sort --detach` that had not returned stopped too little, or too much](ctrl-c-before-detaching.md)
- [Ctrl-C advised `wait` for a job that had been cancelled](ctrl-c-names-a-cancelled-job.md)
- [Ctrl-C took 40 s if the store answered only reads](ctrl-c-waits-for-listings.md)
- [`dataset()` raised for a result with no rows, partitioned by a timestamp](dataset-of-no-rows-raises.md)
- [A decimal folder became null in a week of JSON and Parquet](decimal-folder-becomes-null.md)
- [`doctor` failed a sound input](doctor-reads-one-page.md)
- [A deploy replaced the boundary of the drivers' role unasked](drivers-boundary-replaced.md)
- [Under a short time limit, each cloud driver repaired the same part again, for ever](each-driver-repairs-a-part-again.md)
- [An option passed over a field inside JSON or a map](field-out-of-reach.md)
- [Three more ways for an option to pass over a field inside JSON](fields-out-of-reach-in-strings.md)
- [The first of several jobs kept the slots of their standbys](first-job-keeps-standbys-slots.md)
- [Under `month=01/`, `append` stored a row's own `007` as 7](folders-type-reaches-rows.md)
- [A command that only followed took a job past a later `--max-cost`](follower-misses-a-spent-limit.md)
- [`--max-cost` refused a job with `--where` that would have cost far less](forecast-refuses-a-filtered-job.md)
- [Drivers that kept freezing passed `--max-cost`](frozen-drivers-pass-the-limit.md)
- [A change to `--role` left the drivers a right that it withdrew](given-role-leaves-drivers-rights.md)
- [Half of a surrogate pair became U+FFFD unasked](half-pair-replaced-unasked.md)
- [`0x10` sorted before `0xf` (open)](hexadecimal-key-as-text.md)
- [`append` changed values under a `--type` that nobody gave](hidden-type-changes-values.md)
- [`append` passed over rows that `sort` kept](inputs-folder-rules-out-rows.md)
- [A job that could not finish within `--max-cost` spent the rest on one worker](job-crawls-near-its-limit.md)
- [A filter changed the values that it kept](kept-null-stored-as-a-word.md)
- [A sort that was killed just after its claim committed beside other files](killed-claim-commits-beside-strangers.md)
- [An emptied job's file landed between the next job's listing and its abort](late-file-slips-past-a-new-job.md)
- [A later command's `--workers` and `--max-bad-rows` did not reach the leader](later-limits-do-not-reach-the-leader.md)
- [Drivers that were listing the input passed `--max-cost`](listing-drivers-pass-the-limit.md)
- [Local workers that waited for keys piled up, and the wrong thing was blamed](local-workers-wait-for-keys.md)
- [A part that was made again started on a size that had run out of memory](memory-sizes-forgotten.md)
- [A merge acted on a `--type` that nobody gave](merge-gives-itself-a-type.md)
- [A merge took `3.10` for `3.1`](merge-takes-a-version-for-another.md)
- [On MinIO, a policy that demands an encryption header stopped every sort](minio-denies-the-pieces-of-an-upload.md)
- [MinIO took minutes to list a large input](minio-listed-slowly.md)
- [One misread listing had a sound result called damaged](misread-listing-blames-a-result.md)
- [A deploy deleted the driver function of an administrator's role](namesake-driver-role-forgotten.md)
- [On SeaweedFS, a job with the partitions `eu` and `eu-west` never committed](neighbouring-partitions-never-commit.md)
- [The same sort refused a result that 0.8.0 had committed](new-doubts-refuse-an-old-result.md)
- [A later release's list of taken files was called damaged](newer-list-called-damaged.md)
- [The folder `NULL` became a null in a column of strings](null-among-codes.md)
- [`x = 'NA'` found nothing among numbers](null-word-not-found-by-name.md)
- [A partition with U+FFFE in its value failed its job, and then `cancel` and `clean`](odd-names-break-uploads.md)
- [A command that had slept for days committed files that might be gone](old-batch-committed.md)
- [A file that 0.7 took through a link was doubled once the link had gone](old-link-doubles-a-file.md)
- [0.8.0's `verify --input` blamed sound results of the next version](old-verify-blames-a-new-result.md)
- [One `cancel` ended two jobs](one-cancel-ends-two-jobs.md)
- [A part landed after its job had ended, and doubled rows](part-lands-after-its-job.md)
- [A partition of fractions was ordered as text](partition-of-fractions-as-text.md)
- [DuckDB called the partition `Ship City` `Ship%20City`](partitions-name-escaped.md)
- [`cat(True)` found no rows in CSV that pandas had written](python-true-finds-nothing.md)
- [A raised `--max-cost` died with its laptop](raised-limit-dies-with-the-laptop.md)
- [`address_2` was taken for a renamed `address`](real-numbered-column-as-a-twin.md)
- [The same bytes were called changed where an ETag is no MD5](redelivered-without-md5.md)
- [A command that `--max-cost` refused left two pages](refusal-leaves-two-pages.md)
- [A refused `cancel` stopped the sort that came to finish the job](refused-cancel-stops-a-sort.md)
- [Refused spills made a sort outlast its patience](refused-spills-outlast-patience.md)
- [Failing records of a relay outlasted the patience](relays-records-outlast-the-patience.md)
- [A laptop that had relieved dying drivers stalled at a lower limit](relief-waits-for-a-successor.md)
- [The same sort refused a result of 0.7 that was partitioned by timestamps](repeat-refuses-old-time-partitions.md)
- [A repeated change to `--role` kept the drivers' own role in use](repeated-deploy-keeps-withdrawn-driver.md)
- [One `sort --restart` replaced two jobs, and could cancel a colleague's](restart-is-done-twice.md)
- [A restart of MinIO hid the uploads that were to be revoked](restarted-minio-hides-uploads.md)
- [Sound results of 0.7 failed `verify` or a rerun](results-of-0.7-misjudged.md)
- [`resume` took the limits of a command that had been refused](resume-takes-a-refused-limit.md)
- [A first row that had a key's name was lost as the header](row-with-a-keys-name-as-header.md)
- [The bill left out the retrieval fee for the sample of cold input](sample-of-cold-input-is-not-billed.md)
- [On SeaweedFS, a divided listing left out whole folders](seaweed-listing-skips-folders.md)
- [On SeaweedFS, the upload of a partition with a space in its value was not revoked](seaweed-lists-uploads-unencoded.md)
- [The bill missed a driver that was frozen when the job ended](silent-drivers-have-no-one-bill.md)
- [Workers that were frozen as their run ended lost their slots](slots-forgotten-between-runs.md)
- [Spark could write over a confirmed commit in S3](spark-copies-over-a-version.md)
- [`fee` and `Fee` were joined unasked](spellings-joined-unasked.md)
- [A store stayed out for a minute while versions moved](stand-in-forgets-a-copy-of-a-moved-version.md)
- [A stand-in leader kept its lease while its machine was suspended](stand-in-lease-outlasts-a-suspend.md)
- [After a bad row, `status` gave a command that could not work](status-resumes-at-a-bad-row.md)
- [The standby of an interrupted sort was billed after it had left](stopped-standby-is-overbilled.md)
- [Three refusals of `append` came late, never, or for no reason](table-refuses-late-or-wrongly.md)
- [A key that got `:text` on a resume stayed a guess](text-on-a-resume-stays-a-guess.md)
- [A `--max-cost` just above its cost can stop a small job (open)](tight-limit-stops-a-small-job.md)
- [`cat` and `files` refused a time of day or a duration as a key](times-of-day-refused-as-keys.md)
- [Each try at a job whose input failed spent what was left of `--max-cost` again](tries-spend-the-rest-again.md)
- [An invocation that Lambda ran twice did its work twice](twins-do-the-work-twice.md)
- [Text beside Parquet took other types than the Parquet had](types-in-mixed-input.md)
- [A `resume` that could not compare its input stalled the job](unchecked-resume-holds-the-lease.md)
- [An INPUT that had lost its manifest came with advice to cancel it](unfinished-input-advises-cancel.md)
- [`append --unique` dropped `"17"` for `17` in a column of JSON](unique-in-a-column-of-json.md)
- [`append --unique` dropped `"17"` for `17`](unique-joins-a-tables-json.md)
- [`--unique` dropped `NA` for an empty key](unique-merges-words-for-null.md)
- [A store that does not list uploads stopped a sort, or let a late part land](unlisted-uploads-stop-a-sort.md)
- [`gen` and `verify` misjudged an outage, and gave a cut worker's slot away](unrecorded-workers-and-the-patience.md)
- [A lake table's replaced rows were sorted, if its log could not be seen](unseen-log.md)
- [`verify` passed files that were out of order after 4 KiB of their keys](verify-clips-long-keys.md)
- [`verify --input` passed 5 ms for 5 s](verify-ignores-units.md)
- [Deleted parts of a job with a damaged outcome stayed as old versions](versions-stay-under-a-damaged-outcome.md)
- [`wait` misjudged three kinds of other command](wait-misjudges-other-commands.md)
- [`wait` carried out a `sort --restart` that Ctrl-C had ended](wait-runs-an-interrupted-sort.md)
- [Workers whose replies waited on a slow link were taken to be overdue](waiting-replies-pass-for-overdue.md)
- [Workers that waited out an outage used up `--max-cost`](waiting-workers-use-up-the-limit.md)
- [A week of only `{}` stopped a merge that named a field](week-of-empty-objects-stops-a-merge.md)
- [New text with no header lost its first row](weeks-first-row-taken-for-header.md)
- [One word among timestamps had `--where` compare bytes](word-among-sampled-timestamps.md)

## Mended or found for 0.8.0

[The summary](../mending-0.8.0.md) says which are still open.

- [An abort may leave the part of a copy that is under way](abort-outruns-a-copy.md)
- [A path or a column became shell syntax in advice](advice-is-not-quoted.md)
- [`append` ruled files out otherwise than its job](append-misjudges-folders.md)
- [`append` changed a later week's folders](append-respells-folders.md)
- [One bad record took thousands of rows along](bad-row-takes-thousands.md)
- [A record that was set aside changed the types](bad-row-widens-type.md)
- [A job committed without its files of bad rows](bad-rows-outside-the-commit.md)
- [CSV put bare words in a column of JSON](bare-text-in-json-column.md)
- [The first binding lost rows that the last release kept](binding-loses-nulls.md)
- [The first binding changed or refused sound jobs](binding-too-strict.md)
- [Statistics went through the filter as values](bounds-taken-for-values.md)
- [Bytes after the cut of a gzip file became rows](bytes-after-a-cut.md)
- [`cat` and `dataset()` lost a partition's column or its type](cat-leaves-out-a-partition.md)
- [`cat --key` missed nested keys, booleans and bytes](cat-misses-typed-keys.md)
- [`cat` printed timestamps in Spark's legacy lists as bytes](cat-prints-legacy-lists-as-bytes.md)
- [A password in `--catalog` was repeated in errors and the log](catalog-password-repeated.md)
- [The clean-up deleted files that a table listed](clean-up-deletes-listed-files.md)
- [A result's columns were not those that were asked for](columns-not-as-asked.md)
- [`verify`, `status` and `--dry-run` did not work for a table's job](commands-on-a-tables-job.md)
- [A commit built on a damaged version](commit-builds-on-damage.md)
- [`compact` moved rows under a delete that had spared them](compaction-under-a-delete.md)
- [A field that ended in CR became the last of its row](cr-moved-last.md)
- [Ctrl-C stopped the wrong drivers, or none](ctrl-c-goes-by-ages.md)
- [Damaged parts were read again and again, and never repaired](damage-found-for-a-driver-that-has-gone.md)
- [A damaged hint was taken for lost commits](damaged-hint-stops-table.md)
- [A job whose small manifest was damaged could not be resumed](damaged-manifest-that-names-no-part.md)
- [A file was listed under the wrong day, or with an order that it lacked](day-before-1970.md)
- [`--drop` left a field inside 100 arrays](deep-field-not-dropped.md)
- [`deploy` called a deployment up to date that had lost a function](deploy-misses-a-deleted-function.md)
- [`doctor` passed a deployment that could not sort](doctor-misses-functions.md)
- [On MinIO, a doubled slash made a taken file new](doubled-slash-doubles-rows.md)
- [The drivers' role kept a right that `deploy` had withdrawn](driver-role-keeps-a-withdrawn-right.md)
- [The drivers' role could destroy versions under any folder `part-*`](driver-role-too-wide.md)
- [Drivers filled the quota, and no worker ran](drivers-fill-the-quota.md)
- [Drivers that died after one write were replaced for ever](dying-drivers-outlast-the-patience.md)
- [A sort committed after `cancel` had exited 0](early-cancel-rests-on-a-sleep.md)
- [A struct that lost all the fields of one file became null](emptied-struct-becomes-null.md)
- [An empty file hid a misspelt name](empty-file-has-every-column.md)
- [Three seconds of Lambda's errors stopped a job](failed-invocations-use-up-the-patience.md)
- [A first week with no rows left was neither taken nor reported](first-week-without-rows.md)
- [A table's key of floats refused a week in long digits](float-key-in-long-digits-refused.md)
- [A command took another driver's result without looking at its input](follower-skips-the-comparison.md)
- [A second command's drivers, and its `--max-cost`, were under no limit](followers-ignore-the-limit.md)
- [A standby that froze just before a handover escaped `--max-cost`](frozen-standby-dismissed.md)
- [Spark gave a `max` that no row has](full-metrics-cut.md)
- [A repeated `gen` passed Parquet with a damaged footer](gen-passes-a-damaged-footer.md)
- [Spark's LZ4 was called damaged](hadoop-lz4-chunks.md)
- [Racing appends took one file through two hard links](hard-links-race.md)
- [A look-up in many partitions said that a part was lost](index-calls-parts-missing.md)
- [`append raw/dt=X/` stored null for `dt`](inputs-folder-becomes-null.md)
- [A result had rows that failed its own condition](kept-word-stored-as-null.md)
- [A key that had only `NA` was null](key-of-only-null-words.md)
- [A key was sorted as one type and stored as another](key-stored-otherwise.md)
- [`--keep-together` divided a key that fitted `--file-size`](key-that-fits-is-divided.md)
- [A last line was taken for the header](last-line-taken-for-header.md)
- [A column after the sample had a name that was already bound](late-column-wins-a-name.md)
- [A late part lay beside a result, and doubled rows for readers of `part-*`](late-part-beside-a-result.md)
- [A legacy date moved when it became a timestamp](legacy-date-widened.md)
- [Early days of Spark's legacy calendar were taken for Gregorian ones](legacy-days-renamed.md)
- [A line inside the quotes of a bad record became a row](lines-of-a-bad-record.md)
- [One number in a list of strings stopped a week for good](list-element-has-no-type.md)
- [Listing many files overloads a small server](listing-overloads-a-small-server.md)
- [`deploy` forgot an input whose policy had been saved again](lone-resource-is-forgotten.md)
- [A lower `--max-bad-rows` was ignored after the first pass](lower-bad-row-limit-ignored.md)
- [A manifest listed a part that was lost while it was on its way](manifest-lists-a-lost-part.md)
- [Workers ran out of memory while they mended a long result](mender-parses-a-long-manifest.md)
- [One flipped bit in a listing lost a file](misread-listing-loses-records.md)
- [A spare attempt left a sound row among the bad ones](misread-row-set-aside.md)
- [A name was sought in one kind of file only](name-lost-beside-text.md)
- [`append --where` changed the type of a folder's column](narrowing-retypes-folders.md)
- [Adding a location replaced the worker under running jobs](new-location-replaces-the-worker.md)
- [A struct of nulls shifted the checks of later columns](null-struct-shifts-checks.md)
- [An outage of the scratch buckets took twice the patience](old-cells-renew-the-patience.md)
- [0.6.0 answered wrongly from results of 0.7](old-release-misreads-new-results.md)
- [A week-old sort was committed while Spark deleted it](old-sort-races-orphan-removal.md)
- [A table of 0.7 came to store the folder `NULL` as null](old-table-turns-a-word-into-null.md)
- [An open quote hid the rows of a cut file](open-quote-before-a-cut.md)
- [`append` failed on, or ignored, what other tools had set up](other-writers-settings.md)
- [The bill missed workers that waited in an outage](outage-waits-are-not-billed.md)
- [A file's own column did not win over its folder](own-column-beside-folder.md)
- [A part that was written again after its check passed for the checked one](part-written-again-after-its-check.md)
- [A partition was lost beside its twin](partition-beside-its-twin.md)
- [A partition's folder that lacked a part was sorted without it](partition-hides-missing-part.md)
- [A result's partitions took the type of other files](partition-retyped-in-merge.md)
- [`compact` nulled other partitions, and deleted rows came back](partitions-read-by-name.md)
- [`deploy` refused the worker of a plain build](plain-worker-needs-new-glibc.md)
- [The Python package dropped arguments in silence](python-drops-arguments.md)
- [A result of quoted TSV was refused as an INPUT](quoted-tsv-result-refused.md)
- [The longer reach of `--keep-together` stopped sound jobs](reach-outgrows-a-worker.md)
- [A worker's read-back gave up at a denial, and kept quiet about an outage](read-backs-neither-wait-nor-tell.md)
- [A sort got no turn beside a job that a laptop drove](refused-driver-is-in-no-queue.md)
- [Tries that `--max-cost` refused took a job to twice its limit](refused-tries-pass-the-limit.md)
- [A scratch bucket that served all but downloads stopped its job](repair-into-an-unreadable-bucket.md)
- [One part's repairs counted against the others](repairs-counted-together.md)
- [A replaced driver of `sort --restart` cancelled its successor's job](replaced-driver-restarts-again.md)
- [A partitioned result was refused for its own folders](result-refuses-own-folders.md)
- [A result that had lost its manifest and its job's record was sorted as plain files](result-without-records-as-plain-files.md)
- [A resume joined a job that was at its `--max-cost`](resume-joins-at-its-cost-limit.md)
- [A local resume committed before the folders of a killed run were synced](resume-skips-folder-syncs.md)
- [`--select` made a header of a row](select-makes-a-header.md)
- [`--skip-lines` left out a whole file](skip-lines-drops-file.md)
- [Slips in the fixes of the relay](slips-in-the-relays-fixes.md)
- [Slow or busy drivers displaced each other without end](slow-driver-taken-for-dead.md)
- [A result's note for Spark was untrue](spark-note-untrue.md)
- [Spark wrote over a confirmed commit on a local disk](spark-renames-over-a-version.md)
- [`append` changed what only Spark's notes tell](sparks-notes-lost-in-a-table.md)
- [A stopped `append`'s work was used after its table had changed](stale-batch-is-committed.md)
- [A sound fleet on a busy machine refused writes](stand-in-503-before-any-fault.md)
- [A copy with a malformed condition replaced its target](stand-in-copy-ignores-a-malformed-condition.md)
- [The stand-in cut a copied part short, and ignored the pages of ListParts](stand-in-cuts-a-copied-part.md)
- [An emptied store served before its copies were made again](stand-in-emptied-store-serves-early.md)
- [One copy that could not be made locked a restarted fleet](stand-in-failing-copy-locks-the-fleet.md)
- [A frozen launcher was offered every retry](stand-in-frozen-launcher-takes-every-retry.md)
- [Each new leader put a repair off by 10 s](stand-in-new-leaders-put-off-a-repair.md)
- [A driver and its standby ran on one launcher](stand-in-one-launcher-takes-both-drivers.md)
- [A request could choose code for a worker to run](stand-in-request-chooses-code.md)
- [On slow disks, a group chose no leader](stand-in-slow-disks-elect-no-leader.md)
- [A large input pinned files that `--where` ruled out](stretches-keep-skipped-files.md)
- [`sort` exited 0 with no `_SUCCESS`](success-without-its-marker.md)
- [A folder's versions forked, or went back](table-forks-or-goes-back.md)
- [A commit named files that nobody had read back](table-names-unread-files.md)
- [`append` outlasted `--patience`](table-outlasts-patience.md)
- [Three fixes for weeks and structs went too far](table-types-go-too-far.md)
- [A taken file was called changed, though it was not](taken-file-called-changed.md)
- [The printed command refused a large template](template-too-long-for-its-command.md)
- [Times in text could not join stored ones](times-of-text-refused.md)
- [Engines misread the folders of timestamps](timestamp-folders-misread.md)
- [A later week put a twin's values in another column](twin-in-another-column.md)
- [`--unique` dropped a result's distinct strings](unique-merge-drops-codes.md)
- [Many unlike commands for one job filled the quota with drivers](unlike-commands-fill-the-quota.md)
- [`user.id` was refused in `--where`](user-dot-id-refused.md)
- [A UUID in capitals matched nothing](uuid-in-capitals.md)
- [`verify --input` took a filtered row for a bad one](verify-adds-bad-rows-to-filtered.md)
- [`verify` called sound files of bad rows damaged](verify-blames-misread-bad-rows.md)
- [`append` committed versions that Spark could not load](versions-that-lock-readers-out.md)
- [`wait` repeated or revived any relay that it found](wait-repeats-any-relay.md)
- [Drivers that waited for the store passed `--max-cost`, or used it up](waiting-drivers-pass-the-limit.md)
- [A week of CSV with no times was refused](week-without-times-refused.md)
- [`--where` took `v` for `V`](where-confuses-twins.md)
- [`--where` took an empty string for a null](where-empty-string.md)
- [`--where` hid a key's type from its guess](where-hides-key-type.md)
- [`--where` ignored the type that a column was given or had](where-ignores-stored-type.md)
- [`--where` took two spellings of one double for two values](where-long-double.md)
- [`--where` compared by the sample, or by each value](where-type-from-sample.md)
- [`append` rounded whole numbers into a column of floats](whole-numbers-rounded-to-floats.md)

## Reported, and no bug

- [Two known limits that break no promise](one-name-or-no-queue.md)
