# Random refusals of reads sank a job

**Found by** the developers, in the simulator. An independent auditor (a model) noticed that the unit test for it had been deleted.

**How it showed.** With 40% of the requests for runs refused, 100 GB in two passes fell to 10 reads a second and took 914 s (simulated).

**Cause.** Refusals that spare the writes always passed for congestion, so every round cut the rate. An earlier rule for this needed deliveries to keep up round after round, and never fired in a whole job.

**Fix.** A store that is over its limit goes on delivering that much. So if cuts have brought the rate and the deliveries to under 40% of what was delivered while they went on, and reads are still
refused, the cuts are taken back. That share of refusals is then ignored, until a round shows under half of it. The same job takes 108 s (simulated, one seed).

**Tests.** `refusals_that_a_lighter_load_does_not_cure_are_ignored` is back in the scheduler with its old assertion.

**Cost (reasoned).** A rival that takes ever more of the store can be mistaken for such refusals. The job then meets more of them than it would have.
