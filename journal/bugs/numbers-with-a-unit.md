# Numbers with a unit were sorted as text

- **Found by:** independent testers (models). The [fix of other forms](numbers-sort-as-text.md) left it.
- **How it showed** (measured): `10 kg` came before `9 kg`, with exit 0.
- **Cause:** Only currencies and signs were known around a number.
- **Fix:** A key is refused, as one of amounts is, if most of its values are a number and a word, or the others are all numbers. A known unit is enough. Any other word after a space, or a unit of one
  letter with none, counts only if the numbers differ in length, since `4G` and `1 Low` are labels that sort rightly as text.
- **Tests:** `a_key_of_numbers_with_a_unit_is_refused` and `codes_and_labels_that_start_with_digits_are_text` in `crates/cli/tests/jobs/text_signs.rs`.
- **Wrong guess** (measured): Seats such as `18K` and `9G` were refused where they were most of a small file. Now a letter with no space counts only if the column has no other text.
- **Not taken** (reasoned): To sort by the number would put `900 g` after `2 kg`, and `m` is a metre, a minute or a million.
- **Cost** (reasoned): More keys need `:text`, also folders such as `size=10GB`. Codes such as `9A`, and values of several words, stay text, as the plan says.
