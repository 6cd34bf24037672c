# After `--to parquet`, `verify --input` said that another input matched

Found by an independent tester (a model). A result with `2026-01-05` matched an input with `2026-01-05 17:45:00`, 9007199254740992
matched …993, and JSON's `"1"` matched `1`. The conversion trusted that each value had been profiled, and cut or rounded those that had not.

It now takes only the values that would have left the column its type, and otherwise says that the input has changed. The test is
`a_value_is_not_forced_into_the_type_of_others`. Spellings of one value, such as `2.5` and `2.50`, still match: the result does not keep them.

Cost, reasoned: a double of more than 15 digits, or with an exponent, is checked in the last pass as it is in the first.
