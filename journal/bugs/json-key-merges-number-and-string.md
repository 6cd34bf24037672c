# A key of JSON stored `1` and `"1"` as one string

- **How it showed** (measured): Under `--to parquet`, a key with both was guessed to be text, and both became the string `1`. Other columns keep their JSON text, as the manual said of all. No row was lost: `--unique` already refused.
- **Cause:** A key must read back as it was sorted, so one that sorts as text is stored as strings.
- **Fix:** The rule for partitions now holds for every key without a type. The job fails if the key has numbers or booleans both with quotes and without. `:text` asks for strings.
- **Ways not taken** (reasoned): A column of Parquet's JSON type would not read back in the order in which it was sorted. To refuse `1` beside `"guest"` too would stop jobs in which no two values merge.
- **Test:** `a_key_of_json_merges_a_number_with_its_string_only_as_text` in `crates/cli/tests/jobs/converted_types.rs`.
