# A resumed job made finished cells again

**Found by** the simulator, in 3 plain histories (1720003654, 1720016863 and 3100016405). An independent tester (a model) showed a second way on real processes.

**How it showed.** Runs that were stored and sound were sorted again after a resume.

**Causes.**

1. The case against a home gains a point for each second that it lasts, and the seconds in which the home answered `SlowDown` counted. In a storm of refusals, two
   `500`s some seconds apart and one answer of the witness had a sound object, or a whole bucket's listing, taken for lost.
2. A resume's listing left out a bucket that failed for 2 s, and all that lay there was made again.

**Fix.** A refusal restarts the case's clock. A resume's listing waits as long as a deletion does, about 6 s. A bucket that fails for longer while the others
answer still counts as dead: nothing can tell it from one that is.

**Wrong guesses.** Objects that had moved to later homes were suspected. They were all found.

**Tests.** `two_errors_with_a_long_busy_time_between_them_lose_nothing`, `a_thorough_listing_outwaits_a_bucket_that_fails_for_a_few_seconds`, and the three
seeds in `a_resume_in_a_storm_makes_no_finished_cell_again`.

Two checks had been too weak to see this. The simulator dropped the rule for a whole history if bits could flip or names die. It now excuses only a cell whose
own home was dead when it was read or listed, and runs once a misread one has been stored. The checker allowed a copy in every home. It now allows a second only
if a request for that name has failed.

**Cost.** A resume beside a dead scratch bucket starts about 4 s later (reasoned).
