# Thousands of columns killed small workers

**Found by** an independent tester (a model).

**How it showed.** JSON with 9,900 names, converted to Parquet, killed 16 workers of 64 MiB, and the error said to resume.

**Cause.** What the encoder keeps for each column, chunk and page was in no budget.

**Fix.** The encoder estimates that for the rows of its file, and the worker asks for more memory if it does not fit.

**Test.** `thousands_of_columns_ask_for_the_memory_that_they_need`.

**Cost.** The estimate is generous, so a local job that used to pass its `--memory` unnoticed now stops and names a larger one.
