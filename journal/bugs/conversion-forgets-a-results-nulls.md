# A conversion made strings of a result's nulls

- **Found by:** two independent testers (models), as a lead.
- **How it showed** (measured): CSV was sorted with `--null -`. A conversion of that result stored `-` as a string, and with it the whole column of numbers. One job with both options stores nulls and integers.
- **Cause:** A result of text keeps the word, and its manifest names it, but only `cat` and `verify` looked there.
- **Fix:** A conversion replaces each result's words in that result's parts, before it reads a key or a condition. Other files keep theirs.
- **Not built:** To add the words to the job's `--null`, which would make null of a `-` in new files. Nor do they hold in a job whose result is text: that has one list of words for all its rows, and keeps every byte, so it needs `--null` again.
- **Test:** `test_a_conversion_keeps_the_nulls_of_a_result_of_text_and_makes_no_others` in `tests/interop/test_results_as_input.py`.
- **Cost** (reasoned): Such a conversion is as slow as one with `--null`. Its manifest has format 8, since `verify --input` of 0.9.0 would call it wrong.
