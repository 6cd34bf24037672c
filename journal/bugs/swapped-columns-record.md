# The record of another split's columns was believed

**Found by** an independent tester (a model), who replaced one object under `_work/JOB/profiles/` with another.

**How it showed.** The wrong columns were pinned in a stage, and the last pass failed the job for good, blaming the input. Or, where one file had fractions and another large whole numbers, rounded values were committed.

**Cause.** A sealed record's checksum does not cover its name. The name has the id of its contents, but nobody compared them.

**Fix.** They are compared. A record with another id is lost, and its split is read again.

**Test.** `the_columns_of_another_split_are_not_believed`.

**Cost.** None.
