# A result that the same `--where` made is trusted too far

- **Found by:** an independent tester (a model).
- **Cause:** A merge kept every row of such a result, so that [it would not filter out its history](weekly-merge-filters-out-its-history.md).
- **Tests:** the last two in `tests/interop/test_needed_columns.py`. The first merges a result that 0.11.0 really made.

| how it showed | fix |
| --- | --- |
| 0.11.0 had kept a false under `paid ILIKE 'true'`, and every later merge kept it too. | A manifest now says that its condition was exact. Other results are judged again, as that release would have judged them, unless the values have been converted or dropped. |
| `--where env='prod'` kept the rows of `results/env=test/`, which it had made with `--drop env`. | The merge stops. The rows' own values passed and the folder fails, so either may be meant. `--exclude` leaves them out, and a merge without the condition keeps them. |

- **Cost:** One merge evaluates the condition on each old result.
- **A changed test:** The expected failure wanted the rows under `env=test/` left out. That would drop the history of anybody who files results under the day of their run, so it now expects the refusal and takes both ways on.
- **No fix is possible** for a row that an earlier release wrongly left out, or kept and then dropped the column of. Sort the raw files again.
