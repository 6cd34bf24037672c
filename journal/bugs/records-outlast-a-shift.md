# A job stopped when its records took a cloud driver's whole shift to read (mended in 0.7.0)

**Found by** the history `relayed` 9630001229: drivers of 20 s, and four jobs on a store of 200 reads a second. Two jobs never ended, though one had committed.

**Cause.** Each had made over a thousand attempts, and most were killed. Such a row stays an estimate, so every driver read its record to take over, again for receipts, and again to clean up.
A shift of about 8 s was too short for that, and kept none of it. Each shift also added sessions to read.

**Fix.** What a driver has read outlives it. Once its reading has taken a quarter of the shortest shift, it stores copies of those records as one object, and its successor reads only what the listing shows to have changed.
That takes 15 s of reading under the default time limit, so a usual job stores none. Receipts are no longer sought where a dead worker has left none.

| option | why not (reasoned, not built) |
| --- | --- |
| Mark a dead worker's row as final. | A frozen worker can still write, and the sessions would still grow. |
| Hand on the table of attempts. | It would need a stored form and rules to merge it. A copy under its ETag changes no meaning. |

Since 0.11.0 no copies are stored: [the standby reads the records ahead](../a-handover-from-the-table.md), and the same test holds.

**Test.** `drivers_get_past_records_that_take_a_whole_shift_to_read`.

**Limits.** The copies stop at 32 MiB, and go with their relay. A successor that tallies still reads the records of the last pass's finished workers itself.
