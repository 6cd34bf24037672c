# One type for a folder, and what else could be deleted

## The problem

After [the schema](one-schema.md) had landed, the code for types was 725 lines longer than 0.9.1's, without the printer. The aim was 2,500 shorter.
A folder's column took its type in five places. `append` passed the table's type to its job as if the user had given it, and since a given type takes any spelling, another module judged each row to undo that.

## What went

The counts are `git diff --shortstat` over the same paths as there, without `tables/src/print`.

| change | lines |
| --- | --- |
| [Mending the last losses](spellings-across-weeks.md), 9f3fcfb2 | +408 |
| The deletions of 39c3c6a9, less what 42ad16e2 put back | -672 |

- One function gives a folder its type for every format: an option, the table, other files, and last its values. The job is told the values of the folders that were ruled out, and no longer a type.
  `text/own_values.rs` and the implied types went, and 162 of the 301 lines in the lake's typing. Two known issues of Parquet beside null folders went with them.
- A `Table` is a `Description` and a plan, so its stored form is no copy of it. Merges get only the `Description`.
- Codes in a partition or a table's key are found while the key is guessed, with no second inference.

**The aim is missed.** At e45f3b90 those paths are about 1,230 lines longer than 0.9.1's, of which about 650 came with look-ups and other work on Parquet.
A search for repeated lines finds nothing worth sharing. What is left is mostly documented behaviour: other writers' notes (1,560 lines), typed rows (1,470) and a table's bad rows (1,000).

## What stayed

| idea | why not |
| --- | --- |
| Check a rounded key only as it is stored (39c3c6a9). | It saved 104 lines, but its error came after the last pass and named no row. |
| Have the profiler do the gate's work. | Reasoned, not built. A bad row must leave no trace, which needs a copy of the types for each row that is walked. It might save 100 lines. |
| Fold `Schema.kinds` into the pins, and `Doubts` into `Dialect`. | Reasoned, not built. Both only move fields. |
| One table of widenings. | Not built. Pins widen in `core`, which knows no Parquet, and files widen by their physical types. |

## Processor time

Pins were expected to spare most typing of each value. A profile of 0.10.0 converting 500 MB of `gen`'s CSV shows that this is spared already: no function of the profiler is among the 32 largest, which reach down to 0.65%.
Making tokens takes 13% and shredding them 8%, and a typed column needs both.

Under `--where`, working out each value's types took about 10%, and each time was parsed twice. c1f5f40e removes that, and takes bare strings to Parquet without unquoting them. Its gain has not been measured.

## A wrong guess

Folders that are ruled out seemed not to matter for a column that is dropped. But the condition still compares it, and `k <= '8'` ruled out `k=10` once only that folder was left to give a type. An existing test found it.
