# Removing each safeguard

**Problem.** A check that cannot fail proves nothing. At 11ae44f the simulator had its own copy of the driver, so removing a
safeguard from the product could not turn a fault history red. Now the histories run the shipped driver.

## Against the fault histories

**Method.** A build of a083744 with a switch at each safeguard in `core` and `engine`, never committed. For each switch, the 2,000
histories that CI runs. With no switch on, all pass.

| removed | how | histories that fail | chief failures |
| --- | --- | --- | --- |
| create-if-absent | `Store::write` drops the condition | 391 | a committed file is written over; a job ends twice |
| the same, for cells only | likewise, for `_work/` and parts | 94 | a committed file is written over |
| for the job record only | likewise | 154 | objects are left behind; the job never finishes |
| for the outcome only | likewise | 132 | a job ends twice; a committed part is missing; two jobs commit |
| only the race for the outcome | look, then write with no condition | 66 | the same |
| If-Match on input | `Store::get` drops the ETag | 65 | **a committed part holds wrong records** |
| the final proof | `Expected::prove` ignores the totals | 26 | **a committed part holds wrong records** |
| the last look for missing parts | the tally trusts a receipt | 51 | **a committed part is missing** |
| the input's CRCs, before a stage | `Evidence::verdict` suspects nobody | 60 | the proof fails a job that should have been repaired |
| the CRC of small records | `unseal` passes any | 2 | a job fails for good on a flipped bit |
| holding a silent worker's slot | it is freed at once | 59 | more workers run than were allowed |
| create-if-absent for stages | the condition is dropped | 0 | |
| making a run twice before replacing it | no rehearsal | 0 | |
| only a replacer clears a damaged cell | any report does | 0 | |

The last three were not guarded by CI's histories. Our reading: racing drivers make the same stage from the same facts, and the cut's
check of each split against its stage repairs what the other two let through, unless the late write comes after the cut.

Block checksums and the cut's own proof are in the computing part of a worker, which the simulator models, so this table cannot
speak for them. The next one does.

## As standing tests

A table made once goes stale, so `sim/tests/safeguards.rs` now removes each safeguard in every run of the tests, and requires a history
to show the harm. The switches are in the product, in `core/src/safeguard.rs`.

| where the switches could live | why not |
| --- | --- |
| in the simulator's store, as two were | it can only ignore conditions, so the proof, the checksums and the last look had no test |
| patches that a script applies (reasoned, not built) | a build for each, and they rot as the code moves |
| a cargo feature (reasoned, not built) | cargo unifies features, so building the examples beside the programs would put them in a release |
| **under debug assertions** | a release compiles them to a constant |

The three that had stayed green each needed something else:

- **Stages.** Racing drivers do make the same stage, so no harm follows in these histories. The judge now requires that a stage and a
  job's record are written once, which is the rule itself.
- **The rehearsal.** Misreads were too rare to strike a repair too. A family of histories flips a bit in a fifth of the input's reads, and
  the judge requires that no run is written over with a misread one.
- **Only a replacer clears a damaged cell.** The cut repairs what this lets through. Its test is of the scheduler alone, with the
  safeguard and without.

The simulator models the reading of blocks, so their checksum's switch is tested in `core/tests/core/damage.rs`: without it, the product's decoder
and merger turn a flipped bit into wrong records. Looking before writing the outcome has no switch, being another way to drop its condition.

## Against real processes

This was done on the design before stages, and has not been repeated.

**Method.** A scratch copy of 8629b75 with a switch at each safeguard, never committed. For each switch, one run of the Rust
tests of `core` (29) and `jobs` (50), and of `python3 -m checks --quick` (32 trials). With no switch on, all passed.

| removed | how | Rust tests that fail | checker trials that fail | the harm seen |
| --- | --- | --- | --- | --- |
| create-if-absent | `Store::put` drops the condition | 5, such as `cancel_cannot_undo_a_commit` | 28; `objects-are-written-once` | a committed result is deleted |
| the same, for cells only | likewise, for `_work/` and parts | 1: `a_cell_is_stored_once…` | 27; the same rule | committed files are written over |
| the outcome record | it is never stored | 12 | 29; `one-outcome` | a wrong result, and finished jobs run again |
| only the race for it | look, then write with no condition | 1: `a_driver_that_slept_through_a_cancel…` | 27, with `cancel-and-clean-beat-the-commit` and `commit-beats-the-rival` | **exit 0, and a manifest of 22 deleted files** |
| block checksums | `Framer::check` passes every block | 5, such as `runs_are_made_again` | 3: `store-flip-intermediate`, `intermediate-corrupt-object`, `intermediates-damaged-between-drivers` | the job fails at the proof, where it should have repaired |
| If-Match on input | `Store::get` drops the ETag | 2, such as `a_local_file_that_is_rewritten…`; and now `every_read_of_the_input_is_pinned` | 26; `input-is-pinned` | a local file that changed is sorted without complaint |
| the final proof | `Manifest::prove` and the merges' counts pass anything | 5, such as `a_changed_record_under_a_right_checksum…` | 2: `result-file-holds-another`, `worker-misreports-a-result-file` | **a manifest of 396,582 records for 396,541** |
| the last look for missing parts | the tally finds none missing | 1: `a_store_that_loses_every_run_or_part…` | none of the quick set; 4 of 4 of `result-file-lost-under-a-live-driver` | **a manifest of files that do not exist** |
| the input's CRCs | every residue is zero | 2: `a_file_that_is_misread_…` | none of the quick set; 16 of 20 of `input-flipped-*` | a flipped byte is not noticed |

**What it changed.**

- Three tests were added, and one made stricter. Nothing in Rust looked at a cell that is written twice with the same bytes,
  or at a part lost under a live driver. `a_driver_that_comes_second…` stayed green without create-if-absent, until it compared
  the job record.
- One guess was wrong: that `input_that_is_replaced_mid_job_fails_by_name` guards If-Match. It did, until workers began to ask for
  a shared file's CRC, which compares the ETag too and hid the removal. A file can still change between that look and the read,
  so a test now reads the request log.
- The safeguards overlap. Without block checksums no wrong result got through, because the proof stood behind them.
- The checker's quick set alone does not guard the last two rows. The Rust tests do.

## What the other tests found

| found by | fault | now |
| --- | --- | --- |
| extreme numbers in a job record with a right checksum | a panic | a job is checked as it is parsed |
| faults put into a manifest | it could list `..`, or an empty file | refused |
| freezing a driver before its job record | it adopted the winner's job without looking at its outcome, and failed on a job that had committed | it looks |
| three local drivers at once, on two cores and a real disk | the loser's label replaced the winner's, so that nobody could commit: 120 of 150 runs; it never showed on tmpfs | the record decides |
| the same | a listing failed if its folder was made just after it was found missing: 2 of 1,200 runs | the first error decides; 600 runs have passed since |

The kernels, the cuts and the plans passed 20,000 cases of each property at the first try. libFuzzer ran the parsers 16 million
times in ten minutes, with a peak of 36 MB, and found nothing; that was before indexes carried the input's CRC residue. The
three property tests of whole jobs passed 400 cases each. gensort's binary, ASCII and skewed samples gave valsort's checksums and
the expected SHA-256 in one, two and three passes. 100,000 small files sorted right on local paths and on the stand-in.

## What a busy machine found

Tests that failed only under load were run up to 21 at once on one busy core. One cause was the product's.

| test | cause | now |
| --- | --- | --- |
| the report's kills: 11 for 13 | a row closes 1 s after its worker's last record, and news of a death that came later was dropped | the row is corrected |
| the workers' tile under `--scale-up` | the quota grows with time, so a slow job rightly passes a fixed bound | the bound is what the stand-in started, and the simulator keeps the fixed one |
| overlapping drivers: 45 s for 166 | the test read `2 min 45 s` as 45 s | it reads minutes |
| a commit that lacks a part | a spare worker stored its first record between two listings | the workers are ended first |
| busy links | the stand-in really was the limit, and the check had been made to skip | it reads a recorded job |

A bill beside 280 live workers is not held to 5%. In 4 of 8 trials it missed: 69% and 74% of the GB-seconds in the first seconds,
and too many requests at the end of the first pass. After the driver's death it was within 5% in all.
