# Misreads stopped a file with a large row group

Found by an independent tester (a model). With 15% of downloads flipped, a row group of 48 MB on workers of 128 MiB failed 16 workers in
a row. Nothing wrong was committed. Such a group is read a second time, in many requests, and the first that differed ended the attempt.

A request that differs is now made up to eight times. If all differ, the first reading was probably the wrong one, and the attempt ends
as before. The test is `a_row_group_that_does_not_fit_outlasts_misreads`.

Cost, reasoned: seven more requests after a wrong first reading. A file that takes many downloads still needs an attempt in which all of
its first reading is sound, as any file does.
