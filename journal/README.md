# The journal

What was tried, what failed and why. A page tells of its own day: [the docs](../README.md#docs) say what is true now.
The bugs have [an index of their own](bugs/README.md).

The commits that followed 44907103 were lost, and only their last tree was saved, as afda834d. A hash that git does not know is one of those.
The product's code at fdde1d7a is that of afda834d. Runs of the others cannot be repeated, and lie between those two trees.

[The targets of 0.11.0](targets-of-0.11.0.md) gives each aim of the last two releases as met or missed.

## The key decisions

- [A terabyte on 1,000 machines, with nobody watching](a-terabyte-unattended.md)
- [A year of clicks](a-year-of-clicks.md)
- [An uneven store](an-uneven-store.md)
- [Removing rows from a table](removing-rows.md)
- [The exchange's roofline](exchange-roofline.md)
- [Where the time goes](where-the-time-goes.md)
- [The passes' tails](the-passes-tails.md)
- [Sort, merge, merge](sort-merge-merge.md)
- [Carrying on without part of the store](homes.md)
- [One table of attempts, and one leader](one-table-of-attempts.md)
- [One state machine for a job](one-state-machine.md)
- [A job's description, `resume` and the library](a-jobs-description.md)
- [A repair is a new edition, and a result is its receipts](editions-of-a-part.md)
- [The store checks its parts, by copying them](the-store-checks-its-parts.md)
- [A driver in a function](a-driver-in-a-function.md)
- [A bill that does not depend on replies](the-bill.md)
- [Billing workers that are silent when their job ends](silent-workers-at-the-end.md)
- [One encoding of keys for every format](key-encoding.md)
- [One transform between decoder and sorter](one-transform.md)
- [Typed rows: parsing text once on its way to Parquet](typed-rows.md)
- [One pass over JSON](one-pass-over-json.md)
- [A growing Iceberg table](iceberg-tables.md)
- [Appending to a year of files](appending-to-a-year.md)
- [Partitions: a cell with many files](partitions.md)
- [One schema](one-schema.md)
- [Spellings across weeks](spellings-across-weeks.md)
- [One type for a folder](one-type-for-a-folder.md)
- [One `Dataset`](one-dataset.md)
- [One relay for each OUTPUT](one-relay-for-each-output.md)
- [Pieces of a file](pieces-of-a-file.md)
- [The size of a worker](the-size-of-a-worker.md)
- [`cat` and look-ups](cat-and-look-ups.md)
- [Reading old data, and re-enacting no old job](old-releases.md)
- [Merging a sorted input in one pass](sorted-input.md)
- [The simulator](simulator.md)

## The plan and the exchange

- [Between the floor and the manifest](between-floor-and-manifest.md)
- [The last dollar of the main job](the-last-dollar.md)
- [Input that is nearly in order](nearly-sorted-input.md)
- [The planner: each lever's gain, and the forecast](planner.md)
- [Cell and run sizes](cell-and-run-sizes.md)
- [Where the cents go, and larger cells](where-the-cents-go.md)
- [Unequal runs, and the edges of spans](unequal-runs.md)
- [Cuts, blocks and where the indexes go](cuts-and-indexes.md)
- [Deciding a job one stage at a time](stage-records.md)
- [Overlapping the passes](overlapping-passes.md)
- [The empty minute between two merges](between-the-merges.md)
- [The last seconds of the last pass](the-last-seconds.md)
- [Keeping the last pass's links full](the-last-pass.md)
- [Idle slots](idle-slots.md)
- [Slow processors](slow-processors.md)
- [Control traffic](control-traffic.md)
- [Control laws for the exchange](control-laws.md)
- [Compressing intermediates](compression.md)
- [Two codecs, and test data that does not flatter them](codecs.md)
- [A middle pass that does not recompress](packed-records.md)
- [Rows of any size in the one shuffle](rows-in-the-shuffle.md)
- [Small jobs, and the ends of passes](small-jobs.md)
- [A fixed-width result in zstd](zstd-result.md)
- [Parquet's encodings](parquet-encodings.md)

## Scheduling

- [A successor takes up a job from its table of attempts](a-handover-from-the-table.md)
- [Telling a mass loss from a straggler](mass-loss.md)
- [Workers that hang at their memory limit](workers-that-hang.md)
- [One race for every request](one-race-for-every-request.md)
- [What repairs cost at the barrier](repairs-at-the-barrier.md)
- [Freezes that leave no trace](freezes-that-leave-no-trace.md)
- [A bucket that dies between the merges](a-bucket-that-dies.md)
- [Checking the faster exchange](checking-the-faster-exchange.md)
- [Limits that still broke](limits-that-still-broke.md)
- [Costs that the bill left out](costs-that-were-left-out.md)
- [Which of the scheduler's rules earn their place](scheduler-rules.md)
- [Several worker functions, and one for drivers](several-functions.md)
- [A queue for the quota](a-queue-for-the-quota.md)
- [A standby is part of a turn](a-standby-is-part-of-a-turn.md)
- [Admitting sorters at the rate of the input's bucket](admitting-readers.md)
- [100 TB on 10,000 workers](a-hundred-terabytes.md)
- [Stragglers](stragglers.md)
- [Slow workers that were never replaced](slow-workers.md)
- [Stopping a worker that nobody needs](stopping-a-worker.md)
- [A worker keeps to its own allowance](a-workers-allowance.md)
- [Allowances, requests and slots after an outage](after-an-outage.md)
- [A driver measures its own link](a-slow-laptop.md)
- [A split that outlasts its workers](undivided-splits.md)
- [Late groups and late repairs on 2,000 real workers](late-groups-and-repairs.md)

## A worker and its link

- [Every part can leave a slow name](leaving-a-slow-name.md)
- [Uploads in vain](uploads-in-vain.md)
- [The price of a second try](the-price-of-a-second-try.md)
- [What a duplicate may take](what-a-duplicate-may-take.md)
- [Silence is load](silence-is-load.md)
- [The sort and merge kernels](kernels.md)
- [The worker's processor time](worker-processor-time.md)
- [Why small workers ran out of memory](a-workers-memory.md)
- [The processor time of a request](cost-of-a-request.md)
- [Hedged reads](hedged-reads.md)
- [A store that is overloaded and refuses nothing](an-overloaded-store.md)
- [When a worker's links are idle](idle-links.md)
- [Keeping a merge's streams useful](idle-streams.md)
- [How one client slows down when the store refuses its reads](read-window.md)
- [Transfers that fall silent](silent-transfers.md)
- [Many TLS streams on a slow link](crowded-links.md)
- [Three jobs of real processes, against their links' floors](the-real-rows.md)
- [Why a merge on a slow link starts to upload so late](slow-streams.md)
- [Reading local files](local-files.md)
- [The timeline of a local sort](a-local-timeline.md)

## The proof and the commit

- [Late checks, and files on a slow store](late-checks.md)
- [Storing parts by uploads that can be revoked](uploads-that-can-be-revoked.md)
- [How summaries reach the commit](summaries-and-the-commit.md)
- [Checking the parts around the commit](checking-the-parts.md)
- [The parts are the evidence of a result](parts-as-evidence.md)
- [The end of a large job: slim replies, and the tally beside the reading](the-end-of-a-job.md)
- [A tally in ranges, and parts that are read while the last pass runs](a-tally-in-ranges.md)
- [An index of the manifest](an-index-of-the-manifest.md)
- [Checking what was read of the input](checking-the-input.md)
- [Finding a misread, and reading again](finding-a-misread.md)

## Choosing and reading the input

- [Reading the input](reading-the-input.md)
- [Choosing the files of an input](choosing-files.md)
- [Listing many files](listing-many-files.md)
- [Judging files by their content](judging-files.md)
- [Hidden INPUTs are judged by their paths alone](hidden-inputs.md)
- [A record size is given, or shown](a-record-size-must-be-shown.md)
- [Checking the rules for input with other inputs](checking-the-rules-for-input.md)
- [Options that were lost in silence](options-that-were-lost.md)

## Tables

- [A table deletes only on proof, and names the rest](proof-before-deletion.md)
- [A model of a table's ties, rivals and kills](a-model-of-ties-and-rivals.md)
- [One evaluator decides a row](one-evaluator.md)
- [A folder rules out only the rows that have no value of their own](own-values-and-folders.md)
- [One verdict on a batch](one-verdict-on-a-batch.md)
- [An option that drops rows needs its column](options-need-their-columns.md)
- [Repeating a replacement](repeating-a-replacement.md)
- [Storing a row's age](storing-a-rows-age.md)
- [What a partition's name means in a condition](typed-partitions.md)
- [A table remembers its feed](a-table-remembers-its-feed.md)
- [Feeds as they come](feeds-as-they-come.md)
- [Compacting only the files that late rows fall in](splicing-late-rows.md)
- [Filters first, and fewer values typed](filters-first.md)
- [A table's types are for good](a-tables-types-are-for-good.md)
- [One pinned type for a filtered column](one-type-for-a-filtered-column.md)
- [A result does not remember how its folders were spelt](spellings-of-folders.md)
- [Keeping the list of taken files from other engines' cleaners](keeping-the-taken-files.md)
- [One binding for each column](one-binding.md)
- [Proving where a record starts](text-boundaries.md)
- [Scanners for CSV and JSON, and the level of gzip](text-scanners.md)
- [When a table's splits are aligned](aligning-splits.md)
- [Guessing about text](guessing-about-text.md)
- [Whether a key is text](whether-a-key-is-text.md)
- [Columns from folder names](folder-columns.md)
- [Numbers stay numbers in a conversion](numbers-stay-numbers.md)
- [Files whose columns drift](widening-types.md)
- [Parquet: the form of a row, and how much of the library to use](parquet-rows.md)
- [Blocks by column](blocks-by-column.md)
- [The result's pages, short rows and wide ones](result-pages.md)
- [Parquet in batches, wide files, and even cells](parquet-in-batches.md)
- [The size of Parquet files](the-size-of-parquet-files.md)
- [Results that other engines refused or misread](results-in-other-engines.md)

## Installing and deploying

- [Deployment: three commands, from a Mac](deployment.md)
- [A wheel, and a Python package that only runs the program](a-wheel.md)
- [A price before any rights, and a template for the administrator](a-template-for-the-administrator.md)
- [Measuring a deployment](measuring-a-deployment.md)
- [Buckets that are not plain](bucket-settings.md)
- [What the code assumes of S3, Lambda and IAM](service-audit.md)
- [Where the clients disagreed with AWS's documents](what-aws-documents-say.md)

## The stand-in cloud

- [Why the stand-in's syncs doubled the last pass](stand-in-syncs.md)
- [Why a fleet answers 503 after one store is destroyed and another restarts](stand-in-two-stores-out.md)
- [The stand-in's fleet agrees on entries by majority, and puts bytes on any two stores](stand-in-copies.md)
- [The stand-in paces sockets, and spreads them over processes](stand-in-links-and-descriptors.md)
- [One index gives the stand-in's fleet cheap listings and exposes lost disks](stand-in-listings-and-lost-disks.md)
- [A large fleet has several listing indexes](stand-in-several-indexes.md)
- [Downloads between the stand-in's members are held back by HTTP/2, not by TCP](stand-in-stalled-streams.md)
- [A launcher with no root, no cgroups and no coordinator](launcher-without-privileges.md)
- [Killing an invocation at a random moment](killing-at-a-random-moment.md)

## Measurements

- [Tables against the peers, and against 6d13babc](tables-against-the-peers.md)
- [The baseline](baseline.md)
- [Measuring the new driver against 11ae44f](against-the-last-release.md)
- [What broke with 2,000 live workers](two-thousand-workers.md)
- [Across machines](across-machines.md)
- [Measuring 0.7.0: each aim, met or missed](measuring-0.7.0.md)

## Tests and reviews

- [Checking the tests of 0.12.0](checking-the-tests-of-0.12.0.md)
- [Checking the promises of 0.11.0](checking-the-promises-of-0.11.0.md)
- [Using 0.11.0](using-0.11.0.md)
- [Checking the tests of 0.11.0](checking-the-tests-of-0.11.0.md)
- [The known issues of 0.11.0, and their tests](known-issues-and-their-tests.md)
- [Checking 0.11.0](checking-0.11.0.md)
- [The old and the new build on 5,000 feeds](old-and-new-feeds.md)
- [Checking the tests of 0.10.0](checking-the-tests-of-0.10.0.md)
- [Checking the tests that 0.9.0 changed](checking-the-tests-of-0.9.0.md)
- [Limits of tables and partitions, checked against other tools](lake-limits-and-peers.md)
- [What the bill's judge got wrong](what-the-bills-judge-got-wrong.md)
- [Issues of results that 0.9.1 looked at, and left](results-left-as-they-are.md)
- [What 0.9.1 mended, and what is left](mending-0.9.1.md)
- [Checking the last tests that 0.9.0 changed](checking-the-tests-of-0.9.1.md)
- [Checking the tests that 0.9.1 changed, again](checking-the-tests-of-0.9.1-again.md)
- [What 0.9.0 mended, what it left, and what that cost](mending-0.9.0.md)
- [What became of the 144 issues that 0.7 recorded](recorded-issues.md)
- [The rules for input, beside other programs](rules-beside-peers.md)
- [What Lambda leaves unknown](what-lambda-leaves-unknown.md)
- [Checking the tests that 0.9.0 changed, again](checking-the-tests-of-0.9.0-again.md)
- [What stays open about columns, and why](columns-left-as-they-are.md)
- [What 0.8.0 mended, what it left, and what that cost](mending-0.8.0.md)
- [Making the fault tests strict again](making-fault-tests-strict-again.md)
- [Checking the tests that 0.8.0 changed](checking-the-tests-of-0.8.0.md)
- [Checking the changed tests](checking-the-changed-tests.md)
- [The new commit protocol, checked from outside](auditing-the-commit.md)
- [Relays, bad rows, partitions and appends, checked from outside](auditing-relays-and-feeds.md)
- [Checking the promises of 0.7.0](checking-the-promises-of-0.7.0.md)
- [What the fixes of 0.4.0 cost together](cost-of-the-fixes.md)
- [Five limits, checked against other tools](limits-that-peers-share.md)
- [Limits that stay](limits-that-stay.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)
- [CI in minutes, not an hour](ci-in-minutes.md)
- [Tests that failed now and then](tests-that-failed-now-and-then.md)
- [Judging handovers and limits from outside](judging-handovers-and-limits.md)
- [Removing each safeguard](removing-safeguards.md)
- [Judging tables from outside](tables-from-outside.md)
