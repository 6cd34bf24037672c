# `--type` missed a JSON member in another case

Found by an independent tester (a model). `--type price=decimal(9,2)` gave an empty `price` and a double `Price_3`, if no sampled record
had `Price`. Names are matched in any case only against the sample.

A member without a `--type` whose name differs only in case from one that has is now refused, with the option to pass. The test is
`a_given_type_does_not_miss_a_member_in_another_case`.

Cost: records that truly have both names need a `--type` for each, if they have one for either.
