# Numbers and dates were sorted as text, with no word

**Found by** independent testers (models).

**How it showed.** 10 came before 9, with exit 0, if:

- the sample had only `\N`, or the four sampled files lay in `store=NULL/`;
- one odd value, such as ` $- ` or `0`, stood among formatted numbers or dates, or the form was unknown, as `Dec-25` and `9,99 zł` were;
- amounts such as `"$9.99"` were JSON strings, which had been exempt;
- a folder's `9.5` became a JSON string beside records that had numbers, and a Parquet string under `--to parquet`;
- a folder key's values were stored as strings in Parquet or JSON, as `08`, `9` and `10` are;
- `--to parquet` had stored a number key as strings because of `007`, and its result was sorted again.

**Cause.** A doubt needed a number in the sample, and any text switched it off. Folder values that the listing held were not used. Parquet's keys took their
types from storage alone.

**Fix.** A key is refused if most of its values are lookalikes, or if a partial sample has only words for a null. More forms are known, in JSON strings too. A folder's
fractions and booleans are written as JSON's own where records have such, or the result is Parquet (`FolderColumn::is_literal`). All of a folder's
values count, so an unsampled `p=2a/` also no longer fails a job late. Strings that have another order by value, or that a result was sorted by as numbers, ask for a type.

To take the type in silence would have let `--unique` drop `007` for `7` in Parquet, where nothing compares spellings. No list of forms is complete:
an unknown one, such as `5 kg`, is text, and the plan says so.

The script of the last case cannot judge a refusal: it builds its message from the rows of a result that does not exist.

**Tests.** `words_for_a_null_say_nothing_…`, `a_key_of_mostly_formatted_…`, `amounts_in_json_strings_…`, `a_folders_fractions_…` and `all_of_a_folders_values_decide_its_type` in `crates/cli/tests/jobs/text_doubts.rs`,
and `a_key_that_was_sorted_as_a_number_does_not_become_text` in `text_merges.rs`.

**Cost** (reasoned). More keys need `:text` or `:number`.
