# One misread made `verify --input` call a sound result damaged

**Found by** an independent tester (a model).

**How it showed.** With a bit flipped in 5% of the input's downloads, 20 of 40 runs said `damaged` (measured).

**Cause.** The pieces of a divided file were compared with no checksum, and the first difference was believed.

**Fix.** After a difference the input is scanned again, until the totals match or each split has given one answer twice. After 20 scans without either, the
error is an outage. To add up the pieces' CRCs, as `sort` does, would have left out files that have none. With the same fault, 0 of 40 runs say `damaged` (measured).

**Test.** `a_misread_of_a_divided_input_does_not_make_its_result_damaged` in `crates/cli/tests/jobs/text_faults.rs`.

**Cost** (reasoned). An input that does differ is read twice. One that matches is read once, as before.
