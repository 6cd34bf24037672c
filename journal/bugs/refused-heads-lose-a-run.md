# In a storm of refusals, a stored run was taken for lost

**Found by** the simulator, in 1 of 2,000 histories on 16 scratch buckets (5100000165), during a long run by an auditor (a model).

**How it showed.** Nine requests in ten got 503. A resumed job asked for a run's label, concluded that its home was dead, and sorted that split again. The result was right.

**Cause.** A HEAD's 503 has no body, so after 2 s it counts against the home. The seconds between such refusals counted too, although those between a GET's
no longer did. On a link with a round trip of 400 ms, three lucky answers of the witness were then proof enough.

**Fix.** Any 503 that may mean "busy" restarts the case's clock. A HEAD needs eight answers of the witness in a row.

**Tests.** `a_head_tells_a_storm_of_refusals_from_one_home_that_refuses`, and the seed in `a_resume_in_a_storm_makes_no_finished_cell_again`.

**Wrong guess.** The first unit test refused requests at random, and passed without the fix: with quick answers it takes too long a run of luck.

**Cost** (reasoned). A HEAD gives up a home that answers only 503 about 3 s later.
