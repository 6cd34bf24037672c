# A key of JSON's booleans was stored as strings

- **Found by:** an independent tester (a model).
- **How it shows** (measured): `--by paid,id --to parquet` stores `true` and `false` as strings. No option keeps them, though a sort by another column does. The values and their order are right.
- **Cause:** Booleans sort as text, and every key that sorts as text is stored as strings, so that it reads back as it was sorted.
- **Tried and undone:** A key of JSON whose type was guessed stayed boolean if all its values were. A second tester showed (measured) that this stopped weekly merges: of a week of 0.5.0 with a new one,
  and of two new weeks if one had only nulls, or a word. The error's first advice, `--type paid=boolean`, is refused for a key. That was worse than the strings.
- **Wrong guess:** That only results of earlier versions would differ in the key's type.
- **Fix:** [Later](../numbers-stay-numbers.md#keys), together with `--type COLUMN=boolean` for a key.
- **Test:** `weeks_with_a_key_of_json_booleans_merge_once_they_are_given_one_type` in `crates/cli/tests/jobs/converted_types.rs`.
