# `--to parquet` rounded whole numbers to doubles

Found by an independent tester (a model). In a column with one `NaN`, or under `--type double`, 1767225600123000000 was stored as
1767225600123000064, with exit 0. A number counted as exact if the nearest double's shortest spelling was the same number, and that
spelling ends in zeros.

From 2^53 up, a number without an exponent must now also equal the double. Otherwise the column is text, or the given type refuses it.
The test is `a_whole_number_is_a_double_only_if_it_equals_one`.

Cost, reasoned: a column of true doubles that a program wrote out in full, as JavaScript does below 1e21, can now be text.
