# After a hung upload, a warm worker passed its memory

**Found by** an independent tester (a model).

**How it showed.** Workers of 40 MiB were killed in a later invocation, after uploads that the store never answered.

**Cause.** The connection outlived its request and kept the body. Its pages kept the whole pool, beside the next invocation's.

**Fix.** A body holds its chunks only while its request lasts, and a page does not keep its pool.

**Test.** `a_page_that_is_held_does_not_keep_its_pool`.

**Cost.** None.

**A second cause.** Workers were still killed now and then, because [released memory came back](released-memory-comes-back.md).
