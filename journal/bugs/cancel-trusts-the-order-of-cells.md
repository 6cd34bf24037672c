# `cancel` trusted the order in which cells end

Found by `a_result_that_has_lost_its_records_and_a_blank_is_not_given_up`, at a load of 270 on 32 cores. `cancel` deleted all the parts of a job that had
lost its outcome, a blank and its workers' records.

A session says only how many cells a worker had done. With no record, they were taken to be its first ones. But a blank is done at once, while the
part before it waits for its check. So a worker that was stopped could have made a later cell, and the gap passed for one that nobody had made. That cause is reasoned from the code: the run left no log.

Now every cell that the worker can have had in hand counts as made. The price is that `cancel` refuses an unfinished job whose only gaps are such cells.
