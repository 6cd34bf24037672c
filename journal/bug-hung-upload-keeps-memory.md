# After a hung upload, a warm worker passed its memory

**Found by** an independent tester (a model).

**How it showed.** Workers of 40 MiB were killed in a later invocation, after uploads that the store never answered.

**Cause.** The connection outlived its request and kept the body. Its pages kept the whole pool, beside the next invocation's.

**Fix.** A body holds its chunks only while its request lasts, and a page does not keep its pool.

**Test.** `a_page_that_is_held_does_not_keep_its_pool`.

**Cost.** None.

**What remains.** On a busy machine the tester's script still showed one worker killed in 6 of 9 runs, of up to 20 sorts each, with 0.4.0 and with 0.5.0 (measured). That is not
diagnosed. `test_hung_uploads_cost_no_warm_worker_its_memory` is expected to fail, but shows a race, and so may pass.
