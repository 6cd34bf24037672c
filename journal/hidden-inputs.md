# Hidden INPUTs are judged by their paths alone

**The problem.** Within a folder, `_old/` is skipped. A shell's `t/*` names it, and rows were then doubled. Four fixes had grown into 166 lines that listed
the disk to guess which pattern the shell had expanded, and 30 more for partitions. They still let two cases through (a result in `t/_sorted`, and
`t/**/*.csv` at another depth), and refused some paths that were typed by hand, with no way on but to rename a folder.

**Why guessing cannot work.** `sort t/_old/b.csv t/a.csv` is the same command whether a person or a `**` wrote it. DuckDB's `t/**/*.csv` and GNU sort take such
files too (measured), but neither skips them in a folder, so nobody expects that of them.

| option | verdict |
| --- | --- |
| guess better | Each fix so far had moved the error to another case. |
| skip hidden INPUTs with a notice | It drops a file that someone has named. |
| always take them, as the peers do | `t` and `t/*` would give different rows, with exit 0. |
| **refuse, with `--allow-hidden` as the way on** | Chosen. One function of strings, with no I/O, for local paths and S3 alike. |

**The rule.** Of several INPUTs, one that has a name starting with `_`, after the folders that they all start with, needs `--allow-hidden`. A partition
`_name=value` does not, if every INPUT lies in one of that name.

Paths are judged as they were written, so neither a link nor the working folder changes the answer. Names that start with a dot pass, since no `*` matches them.
`_SUCCESS`, `_temporary` and the like are left to the checks that know them, so `spark/*` still sorts.

**The cost.** Commands such as `sort _day=2 week1 OUT` need the option now. The library's callers pass a list that no shell has made, and are not checked.
