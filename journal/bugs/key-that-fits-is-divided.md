# `--keep-together` divided a key that fitted `--file-size`

- **Found by:** an independent tester (a model).
- **How it showed:** A key of 120 MB lay in two files under `--file-size 128MB`, with exit 0.
- **Cause:** The planner accepted the size by a worker's whole room. The stage then halved that, for a cell and for its reach beyond its cut. The commit checked against the halved figure, and only under `--unique`.
  The reach also counted a row with its key and its header, so a value with short rows seemed larger than it is in a file.
- **Fix:** Only the cell is halved. The planner demands the memory for such a cell and a whole file's reach. The reach also goes as far as a file of that size would hold the rows, and the commit always checks against the size that was asked for.
- **Limits:** The workers on both sides of a cut must agree on it before either has compressed a row. So for Parquet and compressed files the reach is an estimate, of up to eight times the rows that usually fill a file. The commit holds it to the size before compression.
- **Test:** `a_key_that_nearly_fills_a_large_file_stays_whole` and `so_does_a_value_with_short_rows`, in `crates/cli/tests/jobs/together.rs`.
- **Cost:** Reasoned: one comparison more for each record under this option. A compressed file that ends with a very large value can have the rows of nine usual files, where it had those of two. A tester measured one of 15 times `--file-size`.
