# A job whose replies were all lost waited two minutes for them

**Found by** an auditor (a model), from the times of the checker's `every-reply-is-lost-with-many-files`. Its sort took 127 s of the 150 s that a command may (measured, on a busy machine).

**Cause.** Two earlier fixes met. The listing's [probes](gen-and-verify-outlast-patience.md) had no reply, and held the slots for 60 s. Then the sort
[waited 60 s more](slot-freed-before-reply.md) for its own workers' replies, as if it had not yet seen any go missing.

**Fix.** A run that begins beside as many unanswered probes as end a run takes replies for lost from the start, until one comes late.

**Test.** `nor_at_all_after_a_run_whose_probes_had_no_reply`, in the scheduler.

**Cost.** None that the first wait in vain did not have: while replies are taken for lost, a worker that freezes after its last record holds no slot.
