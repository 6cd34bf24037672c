# One verdict on a batch

"Has this batch been committed?" had three answers, and the clean-up restated three of the five checks for conflicts. They disagreed after a rollback, an expiry or a `cancel`.

## The rule

`Session::judge` calls a batch committed, possible or lost, in one version of its table. The commit asks before each offer. So do the clean-up, `expire`, `cancel`, and a command that would take up a stopped batch.
Only whether the sorted files fit the columns is left to the commit, since it needs those files.

## How a commit is remembered

| option | verdict |
| --- | --- |
| The snapshot's summary alone | It goes with the snapshot. That was the bug. |
| The list of taken files | Every `compact` would read and write that, and move the tag. |
| A property with every batch | It grows for ever, in every version. |
| A property with the last 80 | Chosen. It is at most 3.6 kB. Beyond it the summary still counts, and a closed batch's files are looked for before each offer. |

## When a lost batch's files may go

They went once a version had no room for the batch. A cancelled batch still has room, and an offer of it may be on its way.
So each offer is marked first, with the sequence number that it builds on. The files go once the table has passed every such number. If it has not, `expire` and `cancel` commit a snapshot that changes nothing. Other commands leave the batch open.
An offer's mark goes as soon as it has been refused. At first it stayed, and a batch that had lost to a rollback then stayed open, since that raises no number.

`cancel` has only the job's folder. For a table in a folder it loads the table, and is exact. For one in a catalog it succeeds only if no offer is unanswered.
To store the catalog's URL beside the job would make that exact too, but `cancel` would then send a token to an address that it had read in a bucket.

## Cost

By count, not measured: for each commit about four more reads, one write, two listings and one deletion. A rewrite parses its manifests once more for each offer.
