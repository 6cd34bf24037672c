# More workers ran than `--workers`

**Found by** the project's checker, once. An independent tester (a model) found the cause.

**How it showed.** With workers frozen for 5 s after their last records, 9 ran under `--workers 4`.

**Cause.** A slot was freed 1 s after its worker's last record. But a worker then still looks at the outcome and may delete its late writes, and it can be slow or frozen there.

**Fix.** The slot is held until the reply, for up to the 60 s that any silent worker gets. Once a reply has been waited for in vain, last records free slots as before, until a reply comes late
again. Otherwise a network that drops every reply would add a minute to each span.

**Tests.** `a_worker_holds_its_slot_from_its_last_record_to_its_reply` and `replies_that_never_come_are_waited_for_once`, in the scheduler.

**Cost.** A small job whose replies are all swallowed takes 60 s longer (measured).

## What has no fix

- **A worker that is frozen after its last record, and whose reply cannot come,** leaves the same objects and messages as one that has ended. The same holds for any worker that is frozen for over 60 s.
- **An invocation that the function service runs twice** starts with no request from the driver, so no rule of the driver can keep it within `--workers`. The second copy cannot safely leave at once either:
  it cannot know that the first is alive, or which of them the reply will come from. skysort itself never sends an invocation twice.
  `invocations_that_are_run_twice_keep_to_the_limit_on_workers` is expected to fail.
- **A killed driver's last invocations** are covered by its lease, which keeps its successor waiting until they should have records. One that is frozen before its first record is not counted.
