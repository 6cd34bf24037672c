# `register` gave a table two homes

- **Found by:** an independent tester (a model).
- **How it showed:** A second `register` with another `--warehouse` succeeded, or when refused opened the folder again. So did a refusal while an earlier request, or another command's, could still be served.
- **Cause:** The folder's mark had only the URL and the name, and any refusal was taken for proof that the catalog would never have the table.
- **Fix:** The mark has the warehouse. A command opens the folder again only if it has closed it, all its requests were answered, and no other command has asked. One that finds the folder closed stores a version that says so before it asks. Glue's timeouts, which have status 400, count as unanswered.
- **What is left:** Two AWS accounts behind one URL look alike if no `--warehouse` is given and the catalog names no prefix.
- **Test:** `test_another_warehouse_neither_gets_the_table_nor_opens_its_folder` and the two tests of a refusal that leaves the folder closed, in `tests/interop/test_iceberg_register.py`.
- **Cost:** After such a refusal the folder stays closed until `register` succeeds, or the operator undoes it as the error says. A folder that 0.11.0 closed for a warehouse, and whose table never arrived there, must be undone so too.
