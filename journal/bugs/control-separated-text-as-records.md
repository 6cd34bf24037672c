# Text with a control character was sorted as fixed-width records

- **Found by:** an independent tester (a model).
- **How it showed:** Lines of 10 bytes with 0x01 between their fields, or with colour codes, committed as records of 100 bytes.
- **Cause:** One control byte made a file binary.
- **Fix:** UTF-8 with up to four kinds of control character, and no NUL, is text.
- **Test:** `text_with_control_characters_is_not_taken_for_records` in `crates/cli/tests/jobs/choosing.rs`.
- **Cost:** Records that look so, and have line feeds outside their keys, need `--format fixed`.
