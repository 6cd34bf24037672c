# A second header in another order swaps columns

- **Found by:** an independent tester (a model).
- **How it showed:** `sender,receiver,memo` and, further down, `receiver,sender,memo` gave exit 0, with that line as a row and the later rows swapped.
- **Cause:** A repeated header was known only by position.
- **Fix:** A row of a new file that has its header's names in any other order stops the job. `--max-bad-rows` cannot set it aside, since the rows below would still be swapped. Names that are all numbers are exempt, as `1,0` is a likely row under pandas's `0,1`. So does a line of distinct names that starts with an old one, has over half of them, and one in another place, since a second header may rename a column too.
- **Test:** `tests/interop/test_odd_lines.py`, which also takes both ways on.
- **Cost:** Each row's first field is compared with the names, which differ from most by their length. It was not timed.
- **Still a row:** A line that renames a column and moves none. A survey's export has the same bytes where every box is ticked, and the rows below it keep their columns. So is one that starts with a new name. Refusing that was tried, and stopped sound rows: a ranking such as `r2,Green,Red,Blue`, and a data dictionary (found by an independent tester, a model).
