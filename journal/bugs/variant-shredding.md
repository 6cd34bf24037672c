# VARIANT columns that were shredded differently gave an unreadable result

Found by an independent tester (a model). Spark and DuckDB choose for each file which members of a variant get columns. The union
took the groups for structs, and made the missing members optional, which the format forbids. The sort ended with exit 0, and Spark
and DuckDB then failed on the result.

Files must now have the same leaves inside a variant, or they are refused with the column and both names. A variant is known by its
fields (`metadata`, `value`, `typed_value`), since not every writer annotates it. The test is
`variants_that_are_shredded_differently_are_refused`.

Cost, reasoned: such files cannot be sorted together until they are written alike. No variant is rebuilt.
