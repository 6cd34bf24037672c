# A nested `--type` was called misspelt if `--where` kept no row that has it

- **Found by:** an independent tester (a model).
- **How it showed:** `--type cart.paid_at=epoch_s --where "kind = 'view'"` failed with "no record has that field".
- **Cause:** Only the kept rows were looked at.
- **Fix:** A field that any sampled record has is spelt right. It is still refused if its object stays JSON.
- **Test:** `test_a_nested_type_needs_no_kept_row`, in `tests/interop/test_given_types.py`.
- **Cost:** One more scan of the sample. A field that only unsampled, filtered rows have is still refused, and leaving its `--type` out gives the same rows.
