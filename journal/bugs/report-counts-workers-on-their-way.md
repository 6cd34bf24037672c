# The report counted a worker that had ended beside the one that took its place

**Found by** CI, where `a_quota_is_named_and_the_workers_tile_shows_what_ran_not_what_was_planned` failed once.

**How it showed.** Under a quota, the report said "9 workers at most" where the stand-in had started 8. On a busy machine the test
failed in 11 of 60 runs (measured). Only the report's figure was wrong.

**Cause.** The report counted each invocation from the driver's request to its reply. If one reply is on its way back while the next
request is on its way there, the two overlap although one worker serves both. The overlaps that were looked at took 6 and 30 ms.
My first guess was that the verdict on the quota had changed; it was right in every run.

**Fix.** The count leaves out, at both ends, the time by which an invocation outlasted its worker, but never more than a quarter at each,
so that brief workers still count. The timeline still draws whole invocations. A worker whose way took over a third as long as
its work can still be counted twice.

**Test.** The same test, with its limits unchanged, then passed 100 of 100 runs at a higher load (measured).
`a_reply_and_a_request_that_cross_on_their_way_are_one_worker` has the case without a race.

**Cost.** None.
