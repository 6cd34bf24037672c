# A tally that outlasted a cloud driver's shift never ended

**Found by** reasoning, and shown by `skysort simulate --size 44MB --file-size 2kB --passes 2 --workers 1 --link 2MB --worker-link 2MB --timeout 16s --driver cloud`:
38 drivers in a row gained nothing, where a laptop finished. Mended in 0.7.0, by 6ed17709.

Each driver began at the first range. Now one that hands over leaves the sound ranges of an unfinished round in its last bulletin. They count only for the same task, whose fingerprint changes when a part is made again.
They are dropped when the round ends, when a driver dies, and when the duty has stood vacant for 10 s.

Reading them from the workers' records would survive a death too, but those can be of an earlier command, and days old. That was not built.

## A misread file

Each driver read a misread file again from its first split (`relayed` 9400000258 and 9420000421). A repaired run is listed like an unrepaired one, so only its driver knew of it.

A driver now learns of repairs from the table of attempts:

- It reads again only the splits that are left of the last round. If the checksum still fails, it reads them all, so old news costs a round and never an answer.
- It adopts a repair of an intermediate that is under way. Before, it stopped that worker, since the cell was listed.
- Repairs and checks count as a relay's progress, five times at most for one cell, so that a loop still ends.

The three were tried only together. The bulletin could have carried the round, as it does a tally, but not across a death or to a laptop. That was reasoned, not built.

## A death just before the mark

`relayed-billed` 9420000751 ran 35 workers under `--workers 32`. Its driver had closed all rows and begun to delete the workers' records while it stored the mark, and died before that landed.
The successor had to check the result, with no receipts and no trace of three frozen workers. It had 1,055 parts read again.

The mark is now stored first. By reasoning, that adds about one round trip after the manifest. Reopening the closed rows would have kept the limit, but not the receipts.
