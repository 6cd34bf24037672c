# One encoding of keys for every format

**Problem.** The shuffle compares bytes. A key has several columns, each with a type, a direction and nulls. Numbers must
be exact beyond 2^63, and 5 must have the same bytes in CSV, JSON and Parquet, because `verify` compares the keys of a
Parquet result with those of its CSV input. Keys travel with every row, so they must be short. The type is fixed from a
sample, so an encoding cannot depend on the range of the values.

## Numbers

| option | outcome |
| --- | --- |
| a double, with its bits flipped | not built: ids above 2^53 collide |
| `arrow-row`, which has a fixed width for each Arrow type | not built: the bytes depend on the type, and text has no widest one |
| an i128 and a scale | not built: 17 bytes, and `1e400` or 40 digits would not fit |
| a tag for the sign and exponent, then digits in base 100 (chosen) | any size; 6 bytes for an id of ten digits |

A float is encoded as its shortest decimal, not its exact binary value. Otherwise `0.1` in CSV and the double that it
becomes would have different keys. Order among doubles is kept, since each shortest decimal lies in its own double's
rounding interval.

A timestamp is the number of its nanoseconds. Trailing zeros take no room, so seconds take 7 bytes and milliseconds 8. A fixed
binary form would be a little faster, but Parquet's 64-bit milliseconds need 84 bits as nanoseconds, and it would be a second
mechanism.

## Text

Arrow's row format pads text to blocks. The usual escape, `00 FF` with the terminator `00 01`, needs a tag for nulls too, which
makes three bytes. Here the terminator is `01`, a null is `FF`, and the five byte values that could collide in either direction
are escaped. Ordinary text costs one byte more than its length.

## Speed

CPU seconds a GB of CSV, measured with `cargo bench -p skysort-tables --bench text` on a busy machine:

| version | two integers a row | clicks, by an integer and a timestamp |
| --- | --- | --- |
| parse to an integer, then divide by 100 in a loop (b8e7042) | 3.19 | 0.78 |
| pair all the digits at once in a word, straight from the text (7904784) | 2.06 | 0.63 |
| inline the timestamp's parser (880f0a4) | 1.84 | 0.61 |
| one 64-bit word rather than 128 bits (1fb149c) | 1.81 | 0.58 |
| no keys at all | 0.61 | 0.21 |

The expectation was that finding fields would be the cost. It was the keys: on narrow rows they took four fifths of the first
version's time. The last step changed little for text, and was made for Parquet's integers. A profile of the timestamp's
encoder is now flat. Numbers with a fraction still go digit by digit, and floats through the standard library's formatter.

## Guessing a type

The rule is the first of number, timestamp and text that fits all values. Taken alone, it sorts a column of ids as text
because of one `NULL` or a row of totals, and `03/04/2026` by its day. Running variants of a clean file showed the row of
totals: the job succeeded, with 1030 before 5. So a column that is text only because of such values is refused until the user
writes `:text`. Any other word still makes text, since `a7` among numbers is likely an id.
