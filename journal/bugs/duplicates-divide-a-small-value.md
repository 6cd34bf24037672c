# `--unique --keep-together` divided a small value that had very many duplicates

- **Found by:** an independent tester (a model); it is what was left of [an earlier fix](keep-together-divides.md).
- **How it showed:** A user's 20 rows, each sent 500 times, lay in several files under `--file-size 5KB`, with exit 0.
- **Cause:** Cuts are placed before duplicates are dropped, and a file passed at most 64 of them.
- **Fix:** The job fails before its commit, names the value, and says to sort with `--unique` first. No worker can tell that alone, since the value may turn out large, or the rest may all be duplicates.
  So each part's summary says how much it keeps of the values at its two ends, and the commit adds those up. Only a value that spans files, and would have fitted one, fails the job.
  That refused sound jobs of a few MB, so [a file now passes far more](duplicates-fail-a-sound-job.md), and the refusal is for what lies beyond.
- **Way not taken:** To pass any number of cuts. Every worker that starts within the value would read to its end, and one row that comes a billion times, which is sorted rightly now, would outlast them all.
- **Tests:** `a_small_value_that_cannot_be_kept_whole_is_refused`, which also follows the advice, and `as_many_duplicates_of_one_row_or_of_a_large_value_are_not`, in `crates/cli/tests/jobs/together.rs`.
  `only_a_group_that_would_fit_a_file_is_divided_needlessly` in `crates/core/src/records/ties.rs`.
- **Checked:** Measured: of 40 random jobs, it refused the 12 in which 0.5.0 divided a value smaller than `--file-size`, and no other.
- **Cost:** Reasoned: such input is refused only once it has been sorted. With both options, a table's last pass compares one more prefix for each row that it keeps, and a part's label has two more numbers.
