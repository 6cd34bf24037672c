# Backups took the slots that repairs and late groups needed

- **Found by:** a developer (a model), in the simulator, and again in a real job's log.
- **How it showed:** On 2,000 live workers, the 20 spare slots all went to backups of healthy sorters in the job's third second, so the cells of slow ones waited until those had been stopped. In the middle pass 1,822 of 4,603 mergers were copies, most of them backups that ran for 24 s while late groups waited (measured).
- **Cause:** A slot counted as idle whenever no cell was ready at that instant. That was so while the store was asked what a lost worker had stored, and until a late group had its cuts.
- **Fix:** A slot is idle only if no returning cells are about to need it. A backup that moves records takes no spare slot, and none while its pass awaits work, which already held for thefts.
- **Test:** `crates/core/src/scheduler/tests/tails.rs`.
- **Cost:** Alone it made the job 4 s slower, since the backups had hidden spans that were too short. [The passes' tails](../the-passes-tails.md) has the figures.
