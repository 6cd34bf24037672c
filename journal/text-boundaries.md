# Proving where a record starts

**Problem.** A large plain file is divided among workers. A quoted CSV field can hold thousands of lines that look like
rows, and JSON objects can stand back to back with `}{` in their strings. Nearby bytes do not tell where a record starts.

| option | cost |
| --- | --- |
| Guess, report each split's count of quotes to the driver, and redo those that were wrong | Not built. A split could not be accepted until all before it in its file had ended, so one straggler would hold up the rest. The ledger, resuming and the simulator would all need a new state. |
| Count quotes in a pass of its own | Not built. It reads the whole input twice. |
| Scan both ways from before the offset, and widen the window back to the file's start | The first design. Each widening scans everything again. |
| Scan both ways forwards from the offset (chosen) | One stream, in bounded memory. |

## The proof

A line ending is inside quotes or outside. Both readings are scanned in step with the decoder's own scanner. One dies at a quote
in the middle of a field, a wrong count of fields, or a record of more than 2 MiB. At the end of the file only one can have
closed its quotes, so in a well-formed file exactly the false one dies. Text after an offset is as good evidence as text before it,
which is why no widening is needed. This is also why a quote in an unquoted field is refused, although many parsers accept it: with
such quotes, parity means nothing.

For JSON the two readings are inside and outside a string, and a boundary is `}` then `{` outside one. That gave way to [a rule that holds in malformed text too](one-transform.md#bad-rows).

## What it costs

For one boundary, measured with `cargo bench -p skysort-tables --bench text -- boundary`. The bytes include 16 KiB at the
file's start, for its compression and header. Each read is made twice to check it, and both neighbours of a boundary prove it.

| file | reads | bytes | CPU |
| --- | --- | --- | --- |
| CSV with a quoted field in each row | 2 | 32 KiB | under 0.01 ms |
| JSON, back to back | 2 | 32 KiB | under 0.01 ms |
| CSV with no quotes | 3 | 2 MiB | 0.26 ms |
| CSV with 10,000 false rows in each field | 3 | 2 MiB | 0.29 ms |
| 50 MB of `,,"` lines, which is well formed both ways | 26 | all the rest | 48 ms |

The commonest file is among the dearer ones: only the limit on a record's length shows that text without quotes is not one long
field. With splits of 1 GB, that adds 0.8% to the bytes read. In the last case the total is quadratic in the number of splits.
That case is where guessing and redoing would win. It needs every quoted field to start and end with a line break or a separator,
and both readings to have the header's width.

## What went wrong

- The first JSON lexer only checked which bytes may stand outside a string. `{"a":"}{"}`, repeated, passed both ways to the end
  of the file, since `a` is a letter of `false`. A test that bounds the bytes read found it. Now a string must be followed by one
  of `:,}]`.
- In a malformed file the true reading can die first. That seemed harmless, since ranges that tile a file start from a true
  boundary and so meet the fault. But they need not tile it. After 7,011 cases a property test found a file in which a later offset
  gave an earlier boundary, and the overlapping range was well formed, so the fault was lost. A range whose ends have crossed is
  now decoded to the end of the file.
- A range that starts at a false boundary reports a false fault. So on any fault in part of a file, the decoder reads the file
  from its start. That was needed anyway to count lines, and it makes every worker give the same message. It stops at 2 GiB, so
  as not to outlast a function.
