# A repeated `register` blamed the catalog for an old sort

- **Found by:** an independent tester (a model), in the fixes for 0.12.0. No release had it.
- **How it showed:** It was refused, with the folder closed, if the table had any sort that nothing accounted for. One that 0.11.0 had left unfinished was refused with no way on.
- **Cause:** Every such sort counted as a later commit.
- **Fix:** Only those that are younger than the folder's last version do. The refusal of another home says how to open the folder.
- **What is left:** 0.11.0's mark names no warehouse, so its unfinished move cannot be told from a move to another. It is refused, and must be undone by hand.
- **Test:** `test_an_unknown_sort_from_before_the_move_does_not_stop_its_repeat`, in `tests/interop/test_iceberg_register.py`.
- **Cost:** None.
