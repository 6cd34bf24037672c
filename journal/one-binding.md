# One binding for each column

The filter, the key, the folders and the conversion each decided what a name meant and what type it had. Some sixty scripts showed lost rows, wrong order and changed values from that.
Each bug has its page in [bugs/](bugs/README.md). This one has what they share.

## The design

- **A name** is resolved once, among the sampled text, the sampled Parquet and the table. Every record and footer is then watched for a column that would have won it.
- **A compared column** has one `Binding`: its type, and where that is from. One function makes it for all formats. It replaces five lists of guesses, which only old manifests still have.
- **Each split reports 16 bits for such a column**, from filtered rows too. Some say what it saw: a word, a padding, a file of strings. One says that a comparison would have come out otherwise under the other type.
  The job stops only if the guess was wrong *and* that mattered. So a late `abc` under `code = '7'` stops nothing.
- **A key** is made again from each converted row in the last pass, and must be the one that the row was sorted by.
- **Statistics** are compared only in their own order. They never become a value.

## What was rejected

- To make a bad row of every late word among numbers. Columns of codes often start with digits alone, and those sort rightly today.
- To store every compared column as it is bound. `--where "n <> 'total'"` would then give strings, and a key sorted as text.
- To take a late value that is no timestamp for text, as it is in the sample. `03/15/2026` would be filtered in silence.

## What is not done

- Keys still have their own lists of guesses (`doubles`, `rounded`, `booleans`, `unquoted`). They are held to the rows, but not merged into `Binding`.
- Under `--max-bad-rows`, a word among timestamps is a bad row after the sample, and makes text of its column within it. Such a row is never lost in silence, but the answer depends on the sample.
- A column's stored type is learnt from the rows that are kept.
