# A model of a table's ties, rivals and kills

`tests/interop/table_model.py` checked a table's rows, under unique keys and one command at a time. So it saw none of the bugs of equal keys, or of commands that meet.

## What it knows of order

A total order would be wrong, since `compact --by` and a join of partitions may put rows either way. So it keeps the pairs of rows whose order is due.
An append adds those of each older row with each new one, and so does whatever `cat` has once shown of equal keys. A compaction forgets the pairs whose keys or partitions differ. Every `cat`, `sort` and `--unique-by` must agree with the rest.

## Rivals and kills

Half of the histories are in the stand-in's catalog. A server between holds a command's first offer of a snapshot. Then one rival step runs to its end, or the command is killed before or after its offer lands, or the reply is lost. No step depends on timing.
`HISTORIES=100-200 pytest tests/interop/test_iceberg_histories.py` plays other seeds.

## Results (measured, on a debug build)

| program | histories | failed |
| --- | --- | --- |
| 0.11.0 | the 12 of CI | 12, all on the order of rows |
| with the fixes | the 12 of CI, and 2 beside Spark | 0 |
| with the fixes | 60 fresh ones | 4, all for [one new bug](bugs/two-decimal-partitions-were-called-damaged.md) |
| with that one fixed too | those 4, and 36 more fresh ones | 0 |

The aim was 2,000 fresh histories, and each bug put back in turn. Neither has been done.
It holds commands only at their commits, and only in a catalog. It has no `cancel`, no `--remember`, no rival for `--replace`, and no `--type` that rewrites files.
