# `append` ignores `--null` in Parquet's strings (no bug)

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** Under `--null -`, a week of CSV stored nulls and a week of Parquet stored `-`.
- **Why it stays:** The option is for columns of text, and a string in Parquet is a string. 0.11.0 has a test of just this, `test_the_weekly_command_keeps_its_words_for_null_in_a_week_of_parquet`. `append` allows the option, since one weekly command may meet either format.
- **What failed:** ca75efab made nulls of such strings at the top level. The full run of the tests showed that to change what a released command stores, and it could not reach nested strings. It was undone.
