# `cancel` took a cell that no record named for one that nobody had made

## The problem

A cell that keeps no records has a blank among the intermediates, and no part. [The earlier rule](lost-blank-gives-up-result.md) took a gap for a missing part if the sessions and the workers' records did not name it.
That is evidence by absence. A whole result that had lost its manifest, its outcome, a blank and those records was deleted by `cancel` and `--restart` (measured on the stand-in).

## The rule

Parts are given up only on proof that they lack a record. The proofs rest on checksummed objects that are there, so a further loss can only take a proof away (`engine/src/driver/output/shortfall.rs`).

| proof | how | requests (reasoned) |
| --- | --- | --- |
| the cuts | A stretch of cells with nothing stored lies between two different cuts. Under `--unique` or `--keep-together`, the keys at those cuts must not be tied. They are read from the sources' indexes. | 2 to 7 for a stretch, and the first mostly settles it |
| the folders | A partitioned cell has some files but no list. An index has a key between its cuts, in whose folder it has no file. | up to 39 for such a cell |
| the counts | The labels account for fewer records than the merge has. Under `--unique` a lost blank may account for the rest, so every cell must have an object. | one for each part, if nothing else is proved |
| the lists | A partitioned cell's list names a file of that cell, of which no edition is listed, or found by its name. | one for each cell, if nothing else is proved |

## Options

All but the chosen one were reasoned, not built.

| option | verdict |
| --- | --- |
| A part's label says whether its neighbours are empty | Under `--unique` its writer cannot know that of a later cell, so nothing vouches for the last ones. Earlier releases' parts would lack it. |
| A record that the job is open, which the commit deletes | One more request before the commit, and a late write can bring it back. |
| Counts alone | They prove nothing under `--unique`, and take a request for each part. |
| Never cancel a job that has a gap | No table could be cancelled in its last pass. |
| **Cuts, then counts** | No stored format changes. |

## What it costs

An unfinished job is refused if no proof holds, and the error names the files to delete first. That is so if only its blanks are missing, and its parts are then the whole result.
It can also be so where the counts prove nothing, under `--unique` and for local partitions: if the cuts are lost, or what is missing is too little to have a key in an index.

That refusal stays. Under `--unique`, with no cuts to read, a cell that was never made looks the same as one that held only duplicates and has lost its blank (reasoned).

My wrong guess was that cuts and counts were enough. Local partitions have no labels, and 3 of 6 such jobs that were killed at their first file could not be cancelled (measured). The proof by folders came of that.

## After the commit

The clean-up deletes the blanks, so `clean` could not store a lost manifest again. It now presumes that a cell with nothing stored was empty, and dropped what no file accounts for.
It stores that manifest only if it has the outcome's CRC-32, so a lost part does not pass. To keep the blanks would leave files behind (reasoned, not built).
Under `--unique` the guess fails if those cells dropped null keys, or rows that were converted. Then the same sort stores the manifest.

## Tests

`a_result_that_has_lost_every_record_of_its_empty_cells_is_not_given_up` and `nor_is_a_table`, in `crates/cli/tests/jobs/lost_outcomes.rs`. Each also takes away every cell in turn, and demands that the job is then seen to be unfinished.
