# Rows with one value, above the header, were left out as a title

**How it showed.** `7,,` and `8,,` above `k,v,w` were left out with a note, and the sort exited 0 (measured).

**Cause.** A spreadsheet pads a title to the table's width, as in `Stock,,`. So a line of that width counted as a row only if two fields were filled.

| option | verdict |
| --- | --- |
| refuse every line of the header's width | Reasoned, not built. Every title that a spreadsheet has saved would need an option. |
| sort such lines as rows | Reasoned, not built. `2026,,` may as well be a title, and would become a row with exit 0. |
| **refuse it if one field is a number or a date** | Chosen. Labels such as `2026 Sales` are still titles. |

**The way on.** `--skip-lines N` leaves out the first lines of every file before anything is guessed. Two things were not obvious. The parts of an earlier result must
lose no lines, or last week's rows would vanish at each merge. And a file's first bytes must be judged before the lines go, or a ZIP archive could pass for text.

**What is left.** A row whose only value is a word, such as `Oslo,,`, cannot be told from a title if it stands above the header. It is left out, and named in a note.

**Checked.** Of 68 ways in which people save one CSV file, each gave the same verdict before and after the refusal was added (measured).

**Tests.** `a_lone_number_or_date_above_the_header_is_no_title` in `crates/tables/tests/text/dialects.rs`, and `crates/cli/tests/jobs/skipped_lines.rs`.
