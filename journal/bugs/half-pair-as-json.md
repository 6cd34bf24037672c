# `--type x=json` took half of a surrogate pair from CSV

Seen by an independent tester (a model): DuckDB could not read the result's column. Records of JSON were checked for half pairs, but a
field that was given the JSON type was checked only for its grammar. It now gets the same check, and does not fit. The test is
`half_of_a_surrogate_pair_is_not_json`. It costs one more scan of each such field (reasoned).
