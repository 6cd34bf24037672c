# Guessing about text

0.2.0 lost values with exit 0 (measured, on files of a few rows): `--unique` dropped `7` and `0007` for `007`, `--to parquet` made
`4.10` into 4.1 and `41E0207` into 4.1e208, times with a zone's name were sorted as text, quoted TSV kept its quotes, and a table
above the header was dropped as a title. Each came from a guess that nothing checked afterwards. So a job now pins what it guessed,
in `Table::guesses`, and rows are held to it. The options that lost below were reasoned, not built.

## One inference

Keys had one guesser and columns another. Both now narrow one set, `Types`. It has two members that only order values, `Numeral` and
`Instant`, because being sortable as a number is weaker than being storable as one: `010` belongs after `9`, and must keep its zero.
Making such a key text would have been simpler, but would put `10` before `9` in every column that has one padded id.

## Two spellings of a key

| option | why not |
| --- | --- |
| refuse any padded number under `--unique` | refuses postal codes, which are padded and never clash |
| look for a clash in the sample | misses nearly all of them in a large input |
| add the spelling to the key | keeps both rows silently, which is wrong if they are one value, and lengthens every key |
| **compare a row with the one that it is dropped for** | chosen |

Two spellings meet only once they are sorted, so that is the one place where the test is exact. It costs a copy of each kept row
and a scan of each dropped one. The error comes in the last pass, and has no line number.

## Two spellings in a column

To know whether a column has both `4.1` and `4.10` takes a set of all its values, which workers would have to merge. Refusing every
trailing zero needs no state, but makes text of prices. Instead the column must follow one way of writing that gives each number one
spelling: fractions padded to the same least number of places. That is ten bits, which merge by AND, and two more say whether whole
numbers have a point. It errs towards text: `2.5` beside `3.10` is text, though no number is there twice.

The driver reads one of each set of equal profiles, and the shortest fraction among random doubles differs from split to split, so
exact lengths would cost the driver a read for nearly each split. At first places stopped counting at nine, which made one value of
`0.1234567891` and `0.12345678910` (measured). Now a padding beyond nine holds only if every fraction has just that many places, as after
`%.12f`. Random doubles rule all of those out at once, so their splits still agree. For the same reason the row that made
a column text is on a second line of the profile, which its id leaves out.

## Quotes in TSV

`"x"` is `x` to pandas and `"x"` to a database, and both write TSV. A doubled quote, or a tab or a line break in quotes, shows the
first. A quote in the middle of a field shows the second. A sample usually has neither. Always refusing would stop most TSV, so
fields are read as they stand, and one that may be quoted fails the job only where the two readings give different results.

Backslashes are never guessed: `"a\\"` is valid both ways.

## Titles

No rule tells `Account,123` above a header from a row of another table. Two neighbouring lines with the same number of fields are
refused, unless they are comments, labels that end with a colon, or prose. What is left out is named. At first only the plan did that, so
the fifth of ten files lost three lines without a word (measured). Now a worker's report carries the lines that the plan has not named.
To refuse them instead would stop daily reports whose titles have a date (reasoned, not built).
