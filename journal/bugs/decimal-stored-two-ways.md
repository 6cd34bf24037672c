# Files that stored one decimal in two ways were refused

Found by an independent tester (a model). DuckDB stores `DECIMAL(9,2)` as an INT32, and pyarrow as four bytes. The union demanded one
physical type. It now takes the one with more room, and the other files' values are sign-extended. The test is
`one_decimal_may_be_stored_in_several_ways`. It costs an allocation for each value that is stored again (reasoned).

From the same list: a logical type that is newer than the library was refused as `Trying to write unknown variant`. The error now names
the column. The test is `a_logical_type_that_is_too_new_is_refused_with_its_column`.
