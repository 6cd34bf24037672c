# Carrying on without part of the store

Each intermediate had one name. If that stopped answering, the job waited and then failed. With 100,000 intermediates, one bad name
in 500 stops every job. On 100 machines, cutting off one store of 40 for 45 s cost 66 s, because its 503s were taken for load.

Figures are simulated unless they say otherwise: 10 TB of clicks, with 1% killed and 1% slow, in seconds later than the calm job's 178.
Each is of seed 0. [The manual](../docs/internals/simulation.md#when-part-of-the-cloud-fails) has today's figures.

## Where a copy lies

| option | verdict |
| --- | --- |
| The span's index, or the task, says which home | Reasoned, not built. Runs, cuts, digests and workers' records have no index, so each would need its own way. A repair would outdate cuts that are stored. |
| The driver names dead buckets in every task | Reasoned, not built. It does nothing for single names, and a failed machine of the store holds some names of every bucket. |
| Write every object twice | Reasoned, not built. It doubles a calm job's uploads, which are its limit. |
| **Eight homes, tried in order** | Chosen. It lies wholly in the store's client, no format changes, and a calm job touches only first homes. A read of a moved object costs one failed try. |

Four homes would be too few: with one machine of 16 dead, 1.5 names of a job would have none. At first all later homes lay outside the
first bucket. With two buckets that put seven in one, and the checker hung a job by killing that bucket and one name. They now go round.

## When to give a home up

A time limit alone would move every object in an outage, and declare every source lost. So after each failure another home of the
same name is asked, and only a run of rounds in which the *same* witness answers counts. If any witness would do, a store that fails
70% at random would supply one in 92% of rounds. With one witness a round has at most one chance in four, whatever the share.

The stand-in's failed machines answer `503 ServiceUnavailable`, and its limits `503 SlowDown`. Only the second is now load, so the
congestion controller needed no change. A HEAD's 503 has no code, so it counts against a home after 2 s.

Wrong guesses:

- *A HEAD shows that an object can be read.* An index can describe an object whose only copy is gone. Audits read one byte.
- *A dead home answers with errors.* A silent one held a write for 75 s, since a witness was asked only after a whole time limit.
  A try is now cut at 4 s of silence, unless the witness is as slow.
- *Any copy will do.* That is false if a worker misread the input. Its run may lie in a home that is dead while the sound one is
  stored in the next, and then come back. The final proof catches it, but the job fails for good: in 5 of the 1,500 histories of
  the commit "Try histories in which misread runs lie in two homes". The remedy is for the cuts to carry each run's checksum, and is not built.

## Finding what is lost

| | 0.2% of names, from 100 s | a bucket of 16, from 100 s |
| --- | --- | --- |
| Each reader looks for all its own sources, and its span waits for them (e3ef31b) | 26, on an earlier draft | 116, $7.39 |
| **The first loss calls for an audit of every group** | 12 | 42, $5.88 |

The first design looked the more general, since it needs no new kind of work. But a reader sees one layer. Digests found lost cuts,
cuts found lost cells, and repairs found lost runs, in six waves over 170 s. And thousands of readers found the same losses at 22
requests each, which filled the store's read rate. Sending one repair of each group ahead was not enough. The audit reads a byte of 91,000 objects on
118 workers in 7 s, and took the place of three mechanisms. A listing cannot do it: it shows dead names, and is 30 MB on a laptop's link.

What is left of the 42 s: 3 s to give the bucket up, 7 s for the audit, 14 s to sort 1,900 splits again, and 18 s for 3,900 merged
cells, each of which opens 255 runs. Cells that the last pass has already read are made again too.

## Keeping the runs

| | 0.2% of names, from 100 s | a bucket of 16, from 100 s |
| --- | --- | --- |
| Delete a group's runs once it is merged, and sort its batch again | 60, $6.47 | 98, $7.75 |
| **Keep them until the job ends** | 12, $5.04 | 42, $5.88 |

The first row is the commit "Experiment: delete runs once they are merged". A few lost cells touch most groups, so most of the input
was sorted again. Keeping 2.7 TB for 100 s more costs a quarter of a cent. The clean-up, which follows the manifest, lists and deletes
30,000 more objects. A local folder still deletes its runs, since it has one home and little room.

## Half the workers killed at 150 s

This cost 32 s at first, and the store was not at fault.

- The driver sent two HEADs for each file that a dead merger might have stored. A thousand such searches filled its link and timed out,
  so stored files were made again. One listing for each brought the cost to 12 s.
- The tally inspected files without receipts through an ordered window, which held one or two at a time. That was 13 s, which unordered
  reads removed.

## The whole store down for 45 s

No object moves, and no rate falls. The cost beyond the 45 s is the scheduler's, and is greatest in the short middle pass. Workers that
had waited set the usual speed, so speeds now leave such time out. By itself that gained nothing: 57 s before and after. All workers
also seemed overdue when the store came back, and their copies used up the budget for replacing the slow ones.
Leaving the outage out of their lateness too brought it to 52 s.

## Several homes in one dead bucket

With two scratch buckets, a dead one has half of a name's homes. A search proved each of them dead in turn, at 2.3 s each, and a real job with `--patience 20s` stopped (`bucket-dead-from-mid-job@dirty`, seed 911018).
Once one home is proven dead, the others that have failed now need only a brief proof. Skipping them would be wrong where a part of a bucket is dead.
