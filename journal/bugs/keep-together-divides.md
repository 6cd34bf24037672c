# `--keep-together` divided small values

**Found by** two independent testers (models).

**How it showed.** With a `--file-size` of a few blocks, values of 7 kB spanned two files of 40 kB. With `--unique`, a value of 20 rows that had been sent 2,500
times lay in several files of a few hundred bytes.

**Cause.** A file could go on only as far as the next cut. Cuts are off by up to a block for each source, so two can lie far closer than a share. And they are
placed before duplicates are dropped.

**Fix.** A file goes on for as long as its last value does, for up to one planned file's size of records that are kept, and passes as many cuts as that takes.
The cells that it passes are empty. Workers on both sides of a cut count from that cut, so they agree.

**Wrong guesses.** Larger cells were proposed. They would have made files larger than was asked for, and done nothing for duplicates.

**What remains.** Under `--unique`, a file passes at most 1,024 cuts, or as many records as its worker [has the time to read](duplicates-fail-a-sound-job.md). A value with more duplicates than
that [fails the job](duplicates-divide-a-small-value.md) if it is small. Without a bound, every worker that starts within a hot value would read to its end.

**Tests.** `small_values_stay_whole_in_files_of_only_a_few_blocks`, `rows_that_are_dropped_do_not_make_a_value_large` and `cells_tile_the_order_whichever_span_makes_them`.

**Cost.** Under `--keep-together` a merger asks for a longer range of each source, and reads it only as far as the value goes (reasoned).
