# A key of JSON's booleans was stored as strings

- **Found by:** an independent tester (a model).
- **How it showed** (measured): `--by paid,id --to parquet` stored `true` and `false` as strings, with no word. No option kept them, though a sort by another column did.
- **Cause:** Booleans sort as text, and every key that sorts as text was stored as strings, so that it would read back as it was sorted.
- **Fix:** A Parquet boolean can be read as the text `false` or `true`. A key of JSON whose type was guessed stays boolean if all its values are. In CSV, where `True` and `false` may be mixed and
  have another order, such a key stays a string, as does one from folders.
- **Tests:** `a_key_of_json_booleans_is_stored_as_booleans` and `a_key_of_json_booleans_and_a_late_other_value_is_stored_as_strings` in `crates/cli/tests/jobs/converted_types.rs`.
- **Cost** (reasoned): To merge with a result in which an earlier version stored the key as strings, convert with `--by paid:text`.
