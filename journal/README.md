# The journal

What was tried, what failed and why. A page tells of its own day: [the docs](../README.md#docs) say what is true now.

## Bugs

Each page says who found the bug, how it showed, its cause, the fix, its test and its cost. All were mended in 0.4.0 to 0.6.0 unless the page says otherwise, and some were made by those fixes.

### Choosing and reading the input

- [Text with a control character was sorted as fixed-width records](bug-control-separated-text-as-records.md)
- [An answer whose XML ended early was taken for all of it](bug-cut-xml.md)
- [Files that Databricks had replaced were sorted as rows](bug-databricks-replaced-files.md)
- [A shell's `t/*/*` took staged files](bug-deeper-star-takes-staged-files.md)
- [A store that ignored If-Match could pass off another version of the input](bug-etag-not-compared.md)
- [Files that the patterns left out stopped a sort](bug-excluded-files-stop-a-sort.md)
- [One small gzip file made every plain file indivisible](bug-gzip-makes-plain-files-whole.md)
- [Hive's transactions went unnoticed behind links, and with long ids](bug-hive-behind-links.md)
- [A late file's error offered only `--restart`](bug-late-file-advice.md)
- [A link hid a star that named a hidden folder](bug-link-hides-a-star.md)
- [A link to a part was not read as its manifest says](bug-link-to-a-part-guessed.md)
- [A link to a damaged part was merged](bug-link-to-a-part-unchecked.md)
- [A part that was itself a link went unchecked](bug-linked-back-part-unchecked.md)
- [A file with two names was sorted twice](bug-linked-file-sorted-twice.md)
- [A report's own name, and links, still led new files into the input](bug-links-lead-logs-into-the-input.md)
- [A local file that was rewritten in mid-sort committed as a mix](bug-local-rewrite-unnoticed.md)
- [A table whose log was out of sight was sorted with its replaced rows](bug-log-out-of-sight.md)
- [Logs and reports were written into the input](bug-logs-written-into-the-input.md)
- [A hidden `_backup_v=1/` with no partition beside it was sorted](bug-lone-hidden-folder.md)
- [A merge took a damaged or overwritten part of an earlier result](bug-merge-takes-damaged-part.md)
- [On MinIO, an empty object hid the folder of its name](bug-minio-marker-hides-its-folder.md)
- [On MinIO, ordinary empty files were taken for markers](bug-minio-refuses-empty-files.md)
- [Misreads stopped a file with a large row group](bug-misread-in-large-row-group.md)
- [Ten misreads in a row passed for damage in the store](bug-misreads-called-damage.md)
- [Frequent misreads stopped a job, and a rotten file was blamed on the workers](bug-misreads-stop-a-large-split.md)
- [Frequent misreads stopped a merge of many large `.dat.zst` files](bug-misreads-stop-a-merge-of-zstd.md)
- [Input that was deleted in mid-job had the kind `setup`](bug-missing-input-called-setup.md)
- [Replaced files were sorted if they were named as INPUTs](bug-named-files-skip-their-markers.md)
- [A numbered folder was taken for Hive's](bug-numbered-folder-taken-for-hive.md)
- [An empty object `raw` hid all of `raw/`](bug-object-hides-folder.md)
- [OUTPUT could lie behind a link in an INPUT](bug-output-behind-link.md)
- [Partitions lost their rows, or their column](bug-partitions-lost.md)
- [A pattern hid a broken or unfinished result](bug-pattern-hides-broken-result.md)
- [Patterns did not match as in a shell](bug-patterns-drop-files.md)
- [A shell's `*` made rows of skysort's records, and named parts skipped their manifest](bug-shell-star-names-records.md)
- [A small sound file that was always misread was called damaged](bug-sound-input-called-damaged.md)
- [Hidden copies of a partition were sorted as rows](bug-staging-folders-become-rows.md)
- [A shell's `t/*` took a hidden folder beside plain files, and `t/*/*` one inside a partition](bug-star-takes-hidden-folder.md)
- [A shell's `t/*` took a hidden copy of a partition](bug-star-takes-hidden-partition.md)
- [A shell's `p/*` sorted a partition of Hudi with its replaced rows](bug-star-takes-hudi-partition.md)
- [A tar of fixed-width records was sorted with its headers and padding](bug-tar-sorted-as-records.md)
- [INPUTs that were typed by hand were refused as a star's](bug-typed-inputs-taken-for-a-star.md)
- [A misread of input without a CRC was committed](bug-unchecked-misread.md)
- [Replaced and uncommitted files of other tools were sorted](bug-unnoticed-tables.md)
- [One misread made `verify --input` call a sound result damaged](bug-verify-input-misread.md)
- [A wrong `--record-size` that divides every file's size is sorted as given](bug-wrong-record-size.md)

### Text, and columns from folders

- [`--format lines` committed compressed bytes as lines](bug-binary-files-as-lines.md)
- [Blank lines that were rows, or the ends of rows, were dropped](bug-blank-lines-dropped.md)
- [Backslashes that Spark had doubled stayed doubled](bug-doubled-backslashes.md)
- [Durations in weeks or words, beside a stray word, or after the sample sorted as text](bug-durations-in-weeks-or-words.md)
- [Durations were sorted as text](bug-durations-sort-as-text.md)
- [Durations with bare days sorted as text](bug-durations-with-bare-days.md)
- [`--unique` dropped `c=/` for the null partition](bug-empty-folder-dropped-for-null.md)
- [A table's result with no rows could not be sorted again](bug-empty-result-as-input.md)
- [An escaped line break tore a row of one column](bug-escaped-line-break-in-one-column.md)
- [A result without a header could not be sorted by the number of its folder column](bug-folder-column-has-no-number.md)
- [A folder's value was respelt to join a result's integers](bug-folder-value-respelt.md)
- [`--unique` dropped the rows of one folder for another's](bug-folders-equal-under-unique.md)
- [Rows with one value, above the header, were left out as a title](bug-rows-dropped-as-a-title.md)
- [A header was sorted as a row, or a row was taken for the header](bug-guessed-header.md)
- [A guessed quoting of TSV still dropped and joined rows](bug-guessed-quoting-drops-rows.md)
- [A guessed quoting joined, tore or dropped rows](bug-guessed-quoting.md)
- [A wrong separator was guessed](bug-guessed-separator.md)
- [A header was a row if files had one row each, or a stray word stood below it](bug-header-in-files-of-one-row.md)
- [A header above columns of text was sorted as a row](bug-header-of-only-text.md)
- [A later header with a year in it was a row](bug-header-with-years.md)
- [JSON members `ID` and `id` beside a folder `id=` panicked a worker](bug-json-key-beside-a-folder.md)
- [A misspelt JSON key was accepted if the sample had no whole record](bug-json-key-unchecked.md)
- [Numbered labels were refused as durations](bug-labels-refused-as-durations.md)
- [The byte order mark of a joined file became part of a key](bug-later-byte-order-mark.md)
- [A header in a later file was sorted as a row](bug-later-header-as-row.md)
- [Latin-1 text was refused as zlib, ORC or Brotli](bug-latin-1-taken-for-binary.md)
- [A merge guessed how an earlier result was written](bug-merge-guesses-a-result.md)
- [A merge made one value of two folders, and sorted their numbers as text](bug-merge-joins-folder-values.md)
- [Durations of Polars and Go were still sorted as text](bug-more-durations-sort-as-text.md)
- [Numbers and dates were sorted as text, with no word](bug-numbers-sort-as-text.md)
- [Numbers with a unit were sorted as text](bug-numbers-with-a-unit.md)
- [A folder's `4.1` joined the `4.10` of a result of 0.3.0](bug-old-result-joins-folder-values.md)
- [A result was refused by the `--by` that made it](bug-own-result-refused-for-units.md)
- [A result's key was guessed again from its sorted start](bug-result-key-guessed-again.md)
- [A row that equals a header of numbers stops the job](bug-row-equals-header.md)
- [CSV lines of `,,"` held a job far beyond its patience, and no file was named](bug-search-for-a-split-outlasts-workers.md)
- [A tiny Arrow file, and gzip after text, were sorted as lines](bug-small-binary-files-as-lines.md)
- [Spark's TSV with a `#` was refused](bug-spark-hash-refused.md)
- [The record of another split's columns was believed](bug-swapped-columns-record.md)
- [A line above a header was left out with no note, if its worker died](bug-title-note-lost.md)
- [A database's `""` between tabs turned quoting on](bug-two-quotes-between-tabs.md)
- [CSV with a Windows folder before a blank line was refused, whatever the options](bug-windows-path-refused.md)

### Parquet

- [A key of JSON's booleans was stored as strings](bug-boolean-key-becomes-strings.md)
- [`cat --key` refused a timestamp that `cat` had printed](bug-cat-far-years.md)
- [`cat --key` missed a float of 16 bits](bug-cat-misses-half-floats.md)
- [`cat` wrote other values than a Parquet result held, and missed keys](bug-cat-parquet-values.md)
- [Numbers that a conversion kept as text were later sorted as text](bug-converted-numbers-sort-as-text.md)
- [Converted ids that outgrew their padding sort as text (not fixed)](bug-converted-padded-ids-sort-as-text.md)
- [Converted phone numbers needed `:text` as a key](bug-converted-phone-numbers-refused.md)
- [A result that was converted later joined folder values](bug-converted-result-joins-folders.md)
- [`--type x=date` moved a value with an offset to another day](bug-date-with-offset.md)
- [Files that stored one decimal in two ways were refused](bug-decimal-stored-two-ways.md)
- [`--format parquet` panicked on an input with no bytes](bug-empty-input-as-parquet.md)
- [A Parquet result with no rows listed the type `text`](bug-empty-result-lists-text.md)
- [A Parquet result with no rows lost its columns when it was sorted again](bug-empty-result-loses-columns.md)
- [A folder's value could not join floats of 32 bits](bug-folder-beside-32-bit-floats.md)
- [Spark 2 and Spark 3 files were refused for the calendar of their folders](bug-folder-date-has-a-calendar.md)
- [Folders' values were refused, changed or merged in Parquet](bug-folder-values-beside-parquet.md)
- [A key that was guessed to be of doubles changed late values](bug-guessed-double-changes-values.md)
- [`--type x=json` took half of a surrogate pair from CSV](bug-half-pair-as-json.md)
- [A late value that did not fit its type was blamed on nanoseconds](bug-late-misfit-blamed-on-nanoseconds.md)
- [A late `3` among `4.0` failed a conversion](bug-late-whole-number-among-doubles.md)
- [The manifest garbled keys that are bytes or UUIDs](bug-manifest-binary-keys.md)
- [One NaN hid a file's rows from DataFusion](bug-nan-hides-rows.md)
- [DuckDB's `-nan` and `.0353` made strings of a column of doubles](bug-negative-nan-makes-strings.md)
- [A week whose text key was all null could not be merged](bug-null-key-blocks-a-merge.md)
- [Ordered categories became unordered](bug-ordered-categories.md)
- [Parquet's notes were dropped, or put on other files' rows](bug-parquet-notes.md)
- [A result with no note of Spark's refused files of Spark 2](bug-plain-result-refuses-spark-2.md)
- [A result of Spark 2 files refused later dates](bug-results-dates-have-a-calendar.md)
- [Results whose columns got different types were refused with no way on](bug-results-with-different-types.md)
- [`--to parquet` rounded whole numbers to doubles](bug-rounded-whole-numbers.md)
- [Two numbers became one double](bug-two-numbers-become-one-double.md)
- [Doubles that other engines printed became strings, and `cat` missed them](bug-two-spellings-of-a-double.md)
- [`--type` missed a JSON member in another case](bug-type-misses-a-member.md)
- [VARIANT columns that were shredded differently gave an unreadable result](bug-variant-shredding.md)
- [After `--to parquet`, `verify --input` said that another input matched](bug-verify-forces-types.md)

### The shuffle

- [Blocks that change places passed every check](bug-blocks-change-places.md)
- [`--unique --keep-together` divided a small value that had very many duplicates](bug-duplicates-divide-a-small-value.md)
- [`--unique --keep-together` failed a sound job of 40 MB](bug-duplicates-fail-a-sound-job.md)
- [Empty parts could not be made again, or were made again and again](bug-empty-parts-made-again.md)
- [A flipped bit in an index's length failed a job for good](bug-flipped-index-length.md)
- [With no `--file-size`, `--keep-together` divided small values](bug-keep-together-at-the-defaults.md)
- [`--keep-together` divided small values](bug-keep-together-divides.md)
- [`--keep-together` made a file that slow workers never finished](bug-keep-together-outlasts-slow-workers.md)
- [A large split gave up under kills](bug-large-split-gives-up.md)
- [Workers seldom lived to the end of a long split](bug-long-split-dies-at-its-records.md)
- [A misread run was merged after its cuts had been placed](bug-misread-runs.md)
- [In a storm of refusals, a stored run was taken for lost](bug-refused-heads-lose-a-run.md)
- [A resumed job made finished cells again](bug-resume-remakes-cells.md)
- [In a storm of refusals, one slow HEAD had a stored run taken for lost](bug-slow-head-in-a-storm-loses-a-run.md)
- [A slow store failed a job on compressed files for good](bug-slow-store-fails-job.md)

### The commit, and clearing up

- [Advice went in circles for a result without manifest and outcome](bug-advice-for-a-lost-result-goes-in-circles.md)
- [`cancel` deleted a result that had lost its manifest and its outcome](bug-cancel-deletes-a-swept-result.md); now [the parts are the evidence](parts-as-evidence.md)
- [A changed part was committed when its evidence was lacking](bug-changed-part-commits.md)
- [A driver that woke deleted the record of a job that another was running](bug-claim-taken-from-a-running-job.md)
- [`clean` deleted what could have mended a lost part](bug-clean-makes-loss-final.md)
- [The clean-up deleted other programs' files, and missed one of its own](bug-clean-up-by-prefix.md)
- [A job that lost a part just before its clean-up could never end](bug-commit-without-its-mark.md)
- [A committed job that had lost a part could not end once its input had changed](bug-committed-job-with-changed-input.md)
- [Ending a copy of a job wiped the original, and a downloaded one panicked](bug-copy-wipes-original.md)
- [`clean` deleted the parts of a sort that exited 0, if the record of its commit was damaged](bug-damaged-outcome-of-a-commit.md)
- [An empty result was called damaged beside the bare record of its own job](bug-empty-manifest-names-no-job.md)
- [A table's empty result was called damaged once its outcome and its mark were gone](bug-empty-result-needs-its-records.md)
- [A result that had lost its records and one blank was cancelled](bug-lost-blank-gives-up-result.md)
- [Two ended jobs could not be cleared, and nothing said why](bug-ended-jobs-that-stay.md)
- [Records of one key could change places in a fixed-width result unnoticed](bug-equal-keys-swapped-in-a-result.md)
- [A label with a flipped bit was believed](bug-flipped-label.md)
- [After OUTPUT was emptied, two jobs shared one outcome](bug-jobs-share-an-outcome.md)
- [A refused sort kept its claim, and its retry committed beside another program's files](bug-kept-claim-commits-beside-strangers.md)
- [Where many workers were killed, a job stopped as its parts were being read](bug-kills-stop-the-reading-of-parts.md)
- [A late `cancel` deleted a committed result](bug-late-cancel-deletes-result.md)
- [Late commands deleted a moved result's files, or began a job beside it](bug-late-commands-harm-a-result.md)
- [A late manifest with no files passed for the next job's result](bug-late-empty-manifest.md)
- [Late objects blocked an OUTPUT that had been emptied](bug-late-objects-block-an-emptied-output.md)
- [A late repair wrote over a part that had been checked and committed](bug-late-repair-overwrites-a-part.md)
- [A claim that is taken back late stops the sort that has taken it up](bug-late-take-back-stops-a-job.md)
- [A late worker deleted parts of a result that was being moved](bug-late-worker-deletes-moved-result.md)
- [Pruning old versions undeleted an earlier job's records](bug-latest-version-deleted.md)
- [`cancel` of a local job failed beside running workers, and on a full disk](bug-local-cancel-fails.md)
- [Nothing compared more than 256 bytes of a key between two files](bug-long-keys-between-files.md)
- [An outcome that the store lost stopped the sort with a false reason](bug-lost-outcome-stops-a-sort.md)
- [One flipped bit in the manifest made `cat` answer wrongly](bug-manifest-unchecked.md)
- [A merge believed an earlier version's manifest that had a flipped bit](bug-merge-believes-old-manifest.md)
- [On MinIO, a sort into the name of an object blamed its own files](bug-minio-object-hides-the-output.md)
- [A misread outcome let `clean`, `cancel` and the driver delete a result](bug-misread-outcome-deletes-parts.md)
- [Misreads of a stage's record made a committed job count as failed](bug-misread-stage-ends-a-job.md)
- [A file with another extension passed for a part](bug-other-extension-passes-for-a-part.md)
- [Workers that always ran out of memory were tried again for the whole patience](bug-out-of-memory-taken-for-bad-luck.md)
- [A part that the store kept damaged was committed](bug-part-kept-damaged.md)
- [Another tool's partial download was taken for a stage](bug-partial-download-taken-for-a-stage.md)
- [`--dry-run` and `clean` overlooked parts that may be a result](bug-preview-and-clean-overlook-kept-parts.md)
- [An interrupted probe blocked its OUTPUT](bug-probe-blocks-output.md)
- [A refused `sort` first ran the whole old job again](bug-refused-sort-redoes-a-job.md)
- [`--restart` accepted other files, and another manifest](bug-restart-beside-other-files.md)
- [`--restart` over an unreadable outcome deleted a result that was being published](bug-restart-deletes-a-commit.md)
- [A restart over a damaged outcome left the old versions of its parts](bug-restart-leaves-hidden-parts.md)
- [`clean` left a killed driver's probe and temporary files](bug-scraps-of-a-killed-driver.md)
- [On a slow link, the workers never got through the parts that had no receipt](bug-slow-reading-of-parts.md)
- [A sound result was called damaged, and could not be finished](bug-sound-result-cannot-finish.md)
- [Late workers left records behind, or deleted too early](bug-tally-leaves-record.md)
- [Parts that were too much to download were called damaged](bug-unchecked-called-damaged.md)
- [A part that nobody had read back was committed](bug-unread-part-commits.md)
- [A part that was made again need not match its entry](bug-wrong-part-under-manifest.md)

### Memory and size

- [The planner chose cells that no worker could finish in time](bug-cells-outlast-the-timeout.md)
- [A Parquet file of 101 columns failed on Lambda, and no `--memory` helped](bug-decoder-memory.md)
- [A forged Parquet page could exhaust a worker's memory](bug-forged-page-exhausts-memory.md)
- [After a hung upload, a warm worker passed its memory](bug-hung-upload-keeps-memory.md)
- [One large note overflowed every invocation, and the job was called resumable](bug-large-note-overflows-a-task.md)
- [Keys longer than the sampled ones killed every worker of a later cut](bug-long-keys-after-the-sample.md)
- [Long keys in Parquet killed every worker of the first pass](bug-long-keys-kill-the-first-pass.md)
- [Long rows failed a job for good when they came in a compressed file](bug-long-rows-compressed.md)
- [Thousands of columns killed small workers](bug-many-columns.md)
- [Parquet files with many schemas stalled the driver, or could never be sorted on Lambda](bug-many-schemas.md)
- [Errors about memory named values that did not work](bug-memory-advice.md)
- [A job took 8 passes, where the limits said 6](bug-more-than-six-passes.md)
- [With huge keys, the `--memory` that an error named was too little for a later merge](bug-named-memory-too-little.md)
- [Parquet with notes of over 4.5 MB failed on Lambda after its first pass](bug-note-too-large-for-lambda.md)
- [The kernel filled released memory again, and a warm worker was killed](bug-released-memory-comes-back.md)
- [A table was accepted with 50 to 58 MiB, and then failed as bad input](bug-small-memory-table.md)
- [Long spans passed a worker's memory, or Lambda's limit on replies](bug-spans-without-a-bound.md)
- [A job of many files could never commit, because its tally ran out of memory](bug-tally-memory.md)

### Scheduling, and what commands say

- [A blank line hid rows that guessed quotes joined](bug-blank-line-hides-joined-rows.md)
- [A damaged stage was called resumable](bug-damaged-stage-resumable.md)
- [Invocations went into a dead connection after a change of network](bug-dead-lambda-connection.md)
- [The docs promised that `--declare-lost` empties a disk from before an upgrade](bug-declare-lost-and-a-disk-from-before-an-upgrade.md)
- [What an earlier release left was misreported](bug-earlier-versions-work-misreported.md)
- [A cell's failures were held against its repair](bug-failures-outlive-a-cell.md)
- [Local `gen` and `verify` waited for a frozen worker, whatever the patience](bug-frozen-local-worker-outlasts-patience.md)
- [A full disk or a closed terminal behind the output made commands panic](bug-full-output-stream.md)
- [A full quota was waited for far beyond `--patience`](bug-full-quota-outlasts-patience.md)
- [`gen` and `verify` waited 15 minutes for workers that would never reply](bug-gen-and-verify-outlast-patience.md)
- [In an outage, `gen` and `verify` take twice the patience (open)](bug-gen-and-verify-take-patience-twice.md)
- [An interrupted `gen` could not always be completed](bug-gen-is-not-completed.md)
- [Workers that started after the patience had run out prolonged it](bug-late-workers-prolong-the-patience.md)
- [`deploy` put a lifecycle rule of the older form beside its own](bug-lifecycle-rules-of-two-forms.md)
- [A job that was finished with `--local` left its ticket](bug-local-resume-leaves-ticket.md)
- [A job that kept losing an intermediate did not always name it](bug-lost-intermediate-not-named.md)
- [A job whose replies were all lost waited two minutes for them](bug-lost-replies-waited-for-twice.md)
- [An idle slot took cells that their worker made all the same](bug-needless-theft.md)
- [A 413, or a time of misreads, failed a job for good](bug-passing-faults-end-a-job.md)
- [The proof did not check the checksum that the manifest lists for a fixed-width file](bug-proof-misses-a-files-checksum.md)
- [Random refusals of reads sank a job](bug-random-refusals-sink-a-job.md)
- [A repeated local `gen` took truncated files for its own](bug-repeated-gen-accepts-truncated-files.md)
- [`sort --restart --json` said `resumable: true`](bug-restart-called-resumable.md)
- [A resume reported an outage because an earlier driver's workers were silent](bug-resume-gives-up-on-silent-workers.md)
- [A driver with no worker of its own did not notice `cancel`](bug-resume-misses-cancel.md)
- [A resume failed with a denial that was over](bug-resume-reports-a-stale-denial.md)
- [A resume under stalled records seemed not to end](bug-resume-under-stalled-records.md)
- [The same local `gen` a second time called its sound files damaged](bug-second-gen-calls-files-damaged.md)
- [A second `sort` of over 1,000 files started a worker](bug-second-sort-starts-a-worker.md)
- [GeoParquet files in different coordinate systems were merged](bug-shapes-of-two-systems.md)
- [An outage shorter than the patience stopped `gen` after the store was back](bug-short-outage-stops-gen.md)
- [Simulated tables' manifests had a CRC of 0](bug-simulated-crc-is-zero.md)
- [The command that `status` printed was not the user's](bug-status-command-is-not-the-users.md)
- [The command that `status` printed failed for a key with a control character](bug-status-command-with-control-characters.md)
- [For a job of an earlier version, `status` printed guesses as the user's words](bug-status-gives-old-guesses.md)
- [`status` gave the wrong size, state or command](bug-status-untrue.md)
- [A job that had only its tally left got no turn in the queue](bug-tally-gets-no-turn.md)
- [A job's ticket stayed after it, and `jobs` listed a job that had been replaced](bug-ticket-stays.md)
- [`gen`, `jobs` and `cancel` took twice their patience](bug-twice-the-patience.md)
- [`deploy` called a versioned scratch bucket up to date](bug-versioned-scratch-bucket.md)

### The bill and the limits

- [A job took the sessions of an earlier one for its own](bug-earlier-sessions-counted.md)
- [The bill lacked a killed driver's first requests](bug-first-requests-unbilled.md)
- [Seven bills that missed by over 5%](bug-bills-that-missed.md)
- [One hung upload of the session lost the bill](bug-hung-save-loses-the-bill.md)
- [Stopping at the cost limit deleted last records unread](bug-last-records-deleted-at-the-limit.md)
- [Probes of `gen` and `verify` can pass `--workers` (open)](bug-probes-pass-workers.md)
- [Forecasts and simulations left out the read-back](bug-read-back-not-counted.md)
- [Resumes that `--max-cost` refuses are in no bill (open)](bug-refused-resumes-are-in-no-bill.md)
- [A driver deleted the only trace of a frozen worker, and its successor passed `--workers`](bug-replaced-worker-hidden-from-the-next-driver.md)
- [A slow worker that had been replaced read its parts back, unbilled](bug-replaced-worker-reads-on.md)
- [Running a job again at its `--max-cost` passed the limit](bug-reruns-pass-max-cost.md)
- [A short freeze after a worker's last record was not billed](bug-short-freeze-before-the-reply.md)
- [The bill lacked silent workers, and did not say when it was a guess](bug-silent-workers-unbilled.md)
- [More workers ran than `--workers`](bug-slot-freed-before-reply.md)
- [A slow or stalled laptop link made the bill over twice the truth](bug-slow-link-inflates-the-bill.md)
- [A driver that took over a job as it was cancelled ran too many workers](bug-takeover-of-a-cancelled-job.md)
- [`verify` mispriced retrieval from cold storage classes](bug-verify-misprices-retrieval.md)
- [`verify` billed too few requests for cold files](bug-verify-underbills-cold-requests.md)
- [A worker that the next driver did not know of worked on beside its workers](bug-worker-unknown-to-the-next-driver.md)

### Deploying, credentials and connections

- [After a change of the function's timeout, adding a location replaced the worker](bug-adding-a-location-replaces-the-worker.md)
- [`deploy` called an exposed scratch bucket up to date, and `undeploy` could not delete a versioned one](bug-changed-scratch-bucket.md)
- [Config files that the AWS CLI takes were refused or misread](bug-config-values-cut-at-marks.md)
- [A job's creator that had slept started workers beside its successor](bug-creator-leads-beside-successor.md)
- [A shell ran the `credential_process`, so skysort could act as another identity than the AWS CLI](bug-credential-process-through-a-shell.md)
- [A cut answer from IAM withdrew every earlier location](bug-cut-policy-taken-for-none.md)
- [`AWS_DEFAULT_PROFILE` was ignored](bug-default-profile-ignored.md)
- [A deleted output bucket failed every later `deploy`](bug-deleted-bucket-blocks-deploy.md)
- [`deploy` deleted the tags and lifecycle rules that others had given a scratch bucket](bug-deploy-drops-bucket-tags.md)
- [A failing STS stalled a job whose keys were still good](bug-early-refresh-stalls-a-job.md)
- [A `credential_process` that failed for a second stopped the job](bug-failing-credential-process.md)
- [Local `gen` and `verify` blamed a failing `credential_process` on the store](bug-failing-process-is-blamed-on-the-store.md)
- [FIPS and dual-stack settings missed the requests for credentials](bug-fips-not-for-credentials.md)
- [Five forms of a `credential_process`'s `Expiration` stopped every command](bug-forms-of-an-expiry.md)
- [With `--role`, adding an output took the KMS key off the scratch buckets](bug-given-role-drops-scratch-key.md)
- [With a given role, an added output made an earlier input writable](bug-given-role-forgets-locations.md)
- [The policy for a given role left an input writable, or lacked the scratch buckets' key](bug-given-role-policy-incomplete.md)
- [Three gaps in what a given role's function remembers](bug-given-role-without-tags.md)
- [An error of IAM skipped the guard on a return to skysort's own role](bug-iam-error-skips-the-return-guard.md)
- [A version that was published late gave an alias another size](bug-late-publish-gives-another-size.md)
- [A lost reply ended `deploy` or `undeploy` with an error](bug-lost-reply-ends-a-deploy.md)
- [Object Lock on MinIO was reported as an outage](bug-object-lock-called-outage.md)
- [Under Object Lock, clearing up brought a cancelled job's parts back](bug-object-lock-undeletes-parts.md)
- [One KMS key was refused as two](bug-one-key-called-two.md)
- [skysort could act as another identity than the AWS CLI](bug-other-credentials-than-the-cli.md)
- [A return to skysort's own role forgot an input](bug-own-role-forgets-an-input.md)
- [A profile's endpoint did not reach STS](bug-profile-endpoint-lost-for-sts.md)
- [A `credential_process` that prompts broke every `--local` command](bug-prompting-credentials-stop-local-workers.md)
- [A proxy whose password had `^`, `|`, `{` or `\` was passed over in silence](bug-proxy-password-bypasses-proxy.md)
- [Proxy settings were misread, and a password was sent in the clear](bug-proxy-settings.md)
- [Two deploys at once left scratch buckets without the output's KMS key](bug-racing-deploys-leave-scratch-without-key.md)
- [Seconds with no network stopped a job whose credentials needed refreshing](bug-refresh-without-a-network.md)
- [A rule that replicated only the intermediates was missed](bug-replicated-intermediates.md)
- [`retry_mode = legacy` made the program panic](bug-retry-settings-panic.md)
- [`undeploy --function Skysort` deleted the role of `skysort`](bug-role-in-another-case.md)
- [`undeploy` left every scratch bucket after a missing one](bug-scratch-buckets-past-a-gap.md)
- [Scratch buckets moved to a KMS key that the role could not use](bug-scratch-key-not-granted.md)
- [Requests to scratch buckets named no owner](bug-scratch-owner-not-named.md)
- [A store's self-signed certificate was refused though it was the CA bundle](bug-self-signed-store-refused.md)
- [A silent Lambda or STS held a command for a quarter of an hour](bug-silent-lambda-or-sts.md)
- [An `sso-session` whose name has a space was not found](bug-sso-session-name.md)
- [A stopped `deploy` left an alias that its repetition did not remove](bug-stopped-deploy-leaves-an-alias.md)
- [Ctrl-Z can stop a local `gen` whose keys run out meanwhile (open)](bug-stopped-driver-lends-no-keys.md)
- [A stopped return to skysort's own role erased the given role's locations](bug-stopped-return-erases-locations.md)
- [Two deploys at once lost a location](bug-two-deploys-lose-a-location.md)
- [Of two deploys at once, one undid the other's settings, or failed](bug-two-deploys-undo-settings.md)
- [With `--role`, `undeploy` could leave the scratch buckets for good](bug-undeploy-with-a-given-role.md)
- [A deploy that could not read the function's variables withdrew the scratch buckets](bug-unreadable-function-variables.md)
- [Without `iam:GetRole`, `deploy` left its role as it was and said "up to date"](bug-unseen-role-called-up-to-date.md)
- [Under a web identity, `undeploy` deleted in another account than the AWS CLI's](bug-web-identity-loses-to-keys.md)

### The stand-in cloud

- [Audits vouched for an emptied store that still counted as a holder](bug-stand-in-audit-misses-copies.md)
- [Once its terminal was closed, a fleet never elected a leader again](bug-stand-in-closed-terminal.md)
- [CreateBucket took versioning and Object Lock off a bucket whose record was lost](bug-stand-in-create-unlocks-a-bucket.md)
- [The stand-in destroyed versions, locked ones too](bug-stand-in-destroys-versions.md)
- [After an empty file the AWS CLI stalled, or reported an upload that was not stored](bug-stand-in-empty-upload.md)
- [One failed disk made objects unreadable, though sound copies existed](bug-stand-in-failed-disk-hides-copies.md)
- [The objects of a store whose disk failed while it ran were never copied again](bug-stand-in-failed-disk-not-copied.md)
- [A folder from another fleet erased every acknowledged write of its group](bug-stand-in-folder-of-another-fleet.md)
- [A full disk could not be freed, and a failed one was not routed around](bug-stand-in-full-or-failed-disk.md)
- [One full store stopped a fleet's repairs](bug-stand-in-full-store-stops-repair.md)
- [Uploads to a disk that had just hung took every thread of a store](bug-stand-in-hung-disk-takes-every-thread.md)
- [One disk that hung made a fleet's requests hang, and stopped its repairs](bug-stand-in-hung-disk.md)
- [The stand-in said 200 to locks and checks that it does not serve](bug-stand-in-ignores-locks.md)
- [With a large table, a group that lost its leader never got a lasting one](bug-stand-in-large-table-elections.md)
- [A launcher whose list was in another order denied stored keys, and misplaced new ones](bug-stand-in-list-in-another-order.md)
- [One old version and one lost store made every leader of a group panic](bug-stand-in-old-version-panics.md)
- [With one copy, a folder of another fleet was served in silence](bug-stand-in-one-copy-foreign-folder.md)
- [With one copy, an empty or old disk could go unnoticed](bug-stand-in-one-copy-old-disks.md)
- [A stand-in on one machine acknowledged writes that a power cut could lose](bug-stand-in-power-cut-on-one-machine.md)
- [With a large table and clients that kept asking, a new leader lost its lease](bug-stand-in-requests-starve-the-lease.md)
- [A fleet with more launchers than `--scale-up` passed it](bug-stand-in-scale-up.md)
- [Of two bucket settings that were put together, the stand-in lost one](bug-stand-in-settings-race.md)
- [A long sync passed for a hung disk, and a hung disk could use up a store's threads](bug-stand-in-slow-sync-taken-for-a-hang.md)
- [At an upgrade, a folder of another fleet of 0.3.0 still erased its group](bug-stand-in-stray-folder-at-an-upgrade.md)
- [With a very large table, elections still never ended](bug-stand-in-table-built-under-the-lease.md)
- [The stand-in took operations that it does not serve for a plain PUT or DELETE](bug-stand-in-unserved-operations.md)
- [With one copy, a fleet from before 0.4.0 never learned to refuse another fleet's folder](bug-stand-in-upgraded-fleet-takes-strays.md)
- [With one copy, an upload for a frozen or cut-off store got no reply](bug-stand-in-upload-hangs.md)
- [An upload that was under way when versioning was enabled destroyed the object](bug-stand-in-upload-outlasts-settings.md)
- [A listing of versions left out one that existed throughout](bug-stand-in-version-listing.md)

## Reviews

- [Two known limits that break no promise](bug-one-name-or-no-queue.md)
- [Checking the changed tests](checking-the-changed-tests.md)
- [The new commit protocol, checked from outside](auditing-the-commit.md)
- [What the fixes of 0.4.0 cost together](cost-of-the-fixes.md)
- [Five limits, checked against other tools](limits-that-peers-share.md)
- [Limits that stay](limits-that-stay.md)
- [Why a fleet answers 503 after one store is destroyed and another restarts](stand-in-two-stores-out.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)

## Design decisions and measurements

- [A queue for the quota](a-queue-for-the-quota.md)
- [A record size is given, or shown](a-record-size-must-be-shown.md)
- [A price before any rights, and a template for the administrator](a-template-for-the-administrator.md)
- [A wheel, and a Python package that only runs the program](a-wheel.md)
- [A worker keeps to its own allowance](a-workers-allowance.md)
- [Why small workers ran out of memory](a-workers-memory.md)
- [Admitting sorters at the rate of the input's bucket](admitting-readers.md)
- [Across machines](across-machines.md)
- [Measuring the new driver against 11ae44f](against-the-last-release.md)
- [When a table's splits are aligned](aligning-splits.md)
- [The baseline](baseline.md)
- [The empty minute between two merges](between-the-merges.md)
- [Buckets that are not plain](bucket-settings.md)
- [Cell and run sizes](cell-and-run-sizes.md)
- [Where the cents go, and larger cells](where-the-cents-go.md)
- [Unequal runs, and the edges of spans](unequal-runs.md)
- [Checking the rules for input with other inputs](checking-the-rules-for-input.md)
- [Checking what was read of the input](checking-the-input.md)
- [Checking the parts around the commit](checking-the-parts.md)
- [CI in minutes, not an hour](ci-in-minutes.md)
- [A repair is a new edition, and a result is its receipts](editions-of-a-part.md)
- [The store checks its parts, by copying them](the-store-checks-its-parts.md)
- [The end of a large job: slim replies, and the tally beside the reading](the-end-of-a-job.md)
- [A tally in ranges, and parts that are read while the last pass runs](a-tally-in-ranges.md)
- [An index of the manifest](an-index-of-the-manifest.md)
- [Choosing the files of an input](choosing-files.md)
- [Two codecs, and test data that does not flatter them](codecs.md)
- [Compressing intermediates](compression.md)
- [Control laws for the exchange](control-laws.md)
- [The processor time of a request](cost-of-a-request.md)
- [Cuts, blocks and where the indexes go](cuts-and-indexes.md)
- [Deployment: three commands, from a Mac](deployment.md)
- [The exchange's roofline](exchange-roofline.md)
- [Finding a misread, and reading again](finding-a-misread.md)
- [Columns from folder names](folder-columns.md)
- [Guessing about text](guessing-about-text.md)
- [Whether a key is text](whether-a-key-is-text.md)
- [Hedged reads](hedged-reads.md)
- [Hidden INPUTs are judged by their paths alone](hidden-inputs.md)
- [Carrying on without part of the store](homes.md)
- [When a worker's links are idle](idle-links.md)
- [Keeping a merge's streams useful](idle-streams.md)
- [Judging files by their content](judging-files.md)
- [Judging handovers and limits from outside](judging-handovers-and-limits.md)
- [The sort and merge kernels](kernels.md)
- [One encoding of keys for every format](key-encoding.md)
- [Killing an invocation at a random moment](killing-at-a-random-moment.md)
- [Late groups and late repairs on 2,000 real workers](late-groups-and-repairs.md)
- [A launcher with no root, no cgroups and no coordinator](launcher-without-privileges.md)
- [Listing many files](listing-many-files.md)
- [Reading local files](local-files.md)
- [Numbers stay numbers in a conversion](numbers-stay-numbers.md)
- [One table of attempts, and one leader](one-table-of-attempts.md)
- [Options that were lost in silence](options-that-were-lost.md)
- [Overlapping the passes](overlapping-passes.md)
- [A middle pass that does not recompress](packed-records.md)
- [Parquet: the form of a row, and how much of the library to use](parquet-rows.md)
- [Typed rows: parsing text once on its way to Parquet](typed-rows.md)
- [Blocks by column](blocks-by-column.md)
- [The result's pages, short rows and wide ones](result-pages.md)
- [The planner: each lever's gain, and the forecast](planner.md)
- [How one client slows down when the store refuses its reads](read-window.md)
- [Reading the input](reading-the-input.md)
- [Removing each safeguard](removing-safeguards.md)
- [Results that other engines refused or misread](results-in-other-engines.md)
- [Rows of any size in the one shuffle](rows-in-the-shuffle.md)
- [Which of the scheduler's rules earn their place](scheduler-rules.md)
- [What the code assumes of S3, Lambda and IAM](service-audit.md)
- [Transfers that fall silent](silent-transfers.md)
- [Many TLS streams on a slow link](crowded-links.md)
- [The simulator](simulator.md)
- [Why a merge on a slow link starts to upload so late](slow-streams.md)
- [Slow workers that were never replaced](slow-workers.md)
- [Small jobs, and the ends of passes](small-jobs.md)
- [Sort, merge, merge](sort-merge-merge.md)
- [Deciding a job one stage at a time](stage-records.md)
- [The stand-in's fleet agrees on entries by majority, and puts bytes on any two stores](stand-in-copies.md)
- [The stand-in paces sockets, and spreads them over processes](stand-in-links-and-descriptors.md)
- [One index gives the stand-in's fleet cheap listings and exposes lost disks](stand-in-listings-and-lost-disks.md)
- [A large fleet has several listing indexes](stand-in-several-indexes.md)
- [Downloads between the stand-in's members are held back by HTTP/2, not by TCP](stand-in-stalled-streams.md)
- [Stopping a worker that nobody needs](stopping-a-worker.md)
- [Stragglers](stragglers.md)
- [How summaries reach the commit](summaries-and-the-commit.md)
- [One state machine for a job](one-state-machine.md)
- [A driver in a function](a-driver-in-a-function.md)
- [A job's description, `resume` and the library](a-jobs-description.md)
- [One transform between decoder and sorter](one-transform.md)
- [Files whose columns drift](widening-types.md)
- [The size of Parquet files](the-size-of-parquet-files.md)
- [Judging tables from outside](tables-from-outside.md)
- [Proving where a record starts](text-boundaries.md)
- [Scanners for CSV and JSON, and the level of gzip](text-scanners.md)
- [A bill that does not depend on replies](the-bill.md)
- [Allowances, requests and slots after an outage](after-an-outage.md)
- [A driver measures its own link](a-slow-laptop.md)
- [Several worker functions, and one for drivers](several-functions.md)
- [What broke with 2,000 live workers](two-thousand-workers.md)
- [A split that outlasts its workers](undivided-splits.md)
- [Measuring a deployment](measuring-a-deployment.md)
- [Where the clients disagreed with AWS's documents](what-aws-documents-say.md)
- [The worker's processor time](worker-processor-time.md)
- [A fixed-width result in zstd](zstd-result.md)
