# A merge guessed how an earlier result was written

**Found by** independent testers (models), in plain weekly merges.

**How it showed.** With exit 0: `--format lines --unique` made 11 lines of 1,010, because text after a line's last tab was taken for a
folder's value. A real value was taken for part of the line, so duplicates stayed. Without a header, old dates landed in a new `region` column,
and two results put `dt` and `land` in one column. A result of `--quote backslash` or `none` was read with standard quotes. A merge whose
sampled new files were empty blamed a sound row. A folder named ` country` gave a result that `cat` refused.

**Cause.** Only the check of an INPUT read the manifest. The reader counted tabs and fields, and looked for `part-` in a name. A folder's
name kept spaces that a header's names lose.

**Fix.** Inference gets the tables of the results (`text/earlier.rs`). A result's separator, header and folder columns become the job's, with new
folder columns after them. `Table::parts` pins how many fields each result's parts have, under the random job id in their names, which
survives a move. Results whose columns do not line up are refused. A result's quoting is the job's if there are no new files, or if it is
standard. Otherwise the result's rows are held to it: one that would be read otherwise fails the job. Folder names are trimmed.

To refuse every difference of quoting would have stopped the user whose first Spark file with an escaped quote comes in week 20.
A manifest of 0.3.0 or earlier has no `parts`, so `verify --input` takes a part outside any folder to have all the columns, as that release usually did.

**Tests.** `crates/cli/tests/jobs/text_merges.rs`.

**Cost** (reasoned). About 30 bytes for each result in the job's record and tasks, in merges of lines or of files without a header. A file without a header or
a manifest can no longer have the folders' fields itself. The manifest's table gains the optional `parts`.
