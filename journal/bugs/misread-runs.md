# A misread run was merged after its cuts had been placed

**Found by** the simulator (two homes), and by an independent tester (a model) in four more ways on real processes.

**How it showed.** The job failed for good with "the proof failed", or after a commit a wrong part was made. Each took a flipped bit in a read of the input, and:

- a scratch bucket that was dead while the run was replaced, and came back with the misread copy;
- or a lost run that was made again on a resume, and stored a misread spill;
- or the same with a bit that changed no row, such as one in a Parquet page's statistics;
- or a packed split that the misread made overflow, so that it had other spills than when it was made again.

**Cause.** A misread run is sound in itself. Only the step that places the cuts compared runs with their stage, once, and only by their totals. Mergers
trusted whichever copy they found later.

**Fix.**

- A run's blocks carry a *seal* in their CRCs, made from the totals and the residue of its reading. The cuts name each run's seal, so to a merger another
  reading is a damaged run, and is made again.
- The cuts' step compares the residue too, also after a commit.
- A split that is made again must show the totals, the evidence and the number of spills that its stage has. That number also decides whether a packed split spills.

**Wrong guesses.** Rehearsing every remade split was proposed. It doubles their cost, and does nothing for a copy that is already in another home.

**Tests.** `a_run_of_another_reading_is_made_again_before_or_after_the_cuts`, `a_split_that_is_made_again_spills_as_it_did_at_first`, and the simulator's family
`split`, which is back. Its seeds 121, 466, 606 and 815 fail unless a simulated merger checks the seal.

**Cost.** A row of cuts has 20 bytes for each source, where it had 16. A task that makes a split again carries about 60 bytes more for it (reasoned).
