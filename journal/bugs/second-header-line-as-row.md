# The second line of pandas's header is sorted as a row (open)

- **Found by:** an independent tester (a model), as a lead. A developer (a model) repeated it.
- **How it shows:** `groupby("city").agg({"v": ["sum"], "y": ["max"]}).reset_index().to_csv(index=False)` writes `city,v,y` and then `,sum,max`.
  With `--by city`, the second line ends up last, as a row with a null key, with exit 0 and no note. `--by v` sorts as text, with a note.
  With the index left in place, `--by city` is refused.
- **Cause:** A header is one record, and that line is a well-formed row.
- **Why it is open:** The second level has any words or numbers that the user's data has, as after a pivot. A refusal of every first row with an empty first field and words
  above numbers would stop sound files, and a list of pandas's functions would miss the pivots. Neither was built.
- **Test:** `the_second_line_of_a_header_is_not_sorted_as_a_row` in `crates/cli/tests/jobs/text_doubts.rs`, which is expected to fail.
