# Files whose columns drift

Two weekly results refused to merge if a column was empty or whole in one of them, and so did public files whose integers changed width between months.

**A column with no values** must give way whatever its type, so a union needs facts about values.

| option | verdict |
| --- | --- |
| watch every value in the first pass | Reasoned, not built. It adds to the inner loop, and the survey could not judge its sample |
| give such a column the null type as the file is read | Reasoned, not built. A column that is empty everywhere would lose its type, and sparse tables would have a schema for each file |
| take *hints* from the footer's statistics, and check each row as it is widened | Built. An untrue hint fails the job, and changes no value. A file without statistics is refused as before |

Files are united twice: first with the null type for each empty field, which finds the true conflicts, and then as they are, which gives a type to what is empty everywhere.

**A key must read back as it was sorted,** though sorters do not know the result's type. Integers and decimals sort by value, so they do. An integer among doubles must be within 2^53,
since a double sorts by its shortest digits. A float sorts by its own shortest digits, and 0.1 becomes 0.10000000149 as a double. Sorting all floats so would change the keys in stored manifests, and `cat --key 0.1`.
So the sample pins it, and a key that widens only later is refused, with the `--type` that pins it.

**The year 9999** beside INT96 could be stored as INT96, which pyarrow reads wrongly and in silence. The result has microseconds, and a finer value fails the job.

**CSV** rows are positional, so the columns must be known before the first pass. The survey reads more headers for that. Rows that name their columns would lift the limit, but a result of text needs one header too.

**Text beside Parquet** first takes the Parquet's types where it fits them, since text can still become anything: this week's postcodes may all be digits. It then counts as one more schema.

**A week of only `NA`** is stored as strings, since that may be Namibia. Storing nulls would lose it. Its statistics show the words, so it gives way to numbers and timestamps and to nothing else, as in one sort of all the text.
Treating it as a column with no values was the first idea, and would have let an empty column of doubles erase it. A key whose sample has only such words is guessed as an empty one is.

**`fee` and `Fee` in JSON** are profiled apart, and joined at the end unless one record had both. Joining them at first sight would give `"e":"trade","E":17` one type, depending on the split.
