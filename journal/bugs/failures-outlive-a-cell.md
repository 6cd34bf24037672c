# A cell's failures were held against its repair

- **Found by:** an independent tester (a model), once in about 1,480 jobs under faults.
- **How it showed:** Fifteen workers failed at a run, and the next stored it. It was then lost, and the first failure of its repair stopped the job.
- **Cause:** The count was kept for as long as the driver ran.
- **Fix:** It ends when the cell is stored. A cell has at most five repairs, so a job still ends.
- **Test:** `a_cell_that_is_made_again_starts_with_no_failures` in the scheduler. The tester's run depends on timing, and was not repeated.
- **Cost:** None.
