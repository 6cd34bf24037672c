# A refused `--replace` blocked later ones

- **Found by:** an independent tester (a model), before 0.12.0 was released.
- **How it showed:** a `--replace` was refused for rows outside its condition. Once one of its files had been taken into another day, each `--replace` of the first day was refused, as if that file's rows would go.
- **Cause:** a [replacement's record](../repeating-a-replacement.md) is stored before the sort, and its condition was taken for where its rows lie. Only a commit proves that.
- **Fix:** a file that a committed replacement has is judged by that one alone. An uncommitted record does not count against the table's files that it had found itself, since those are older than any commit of its files.
- **Not chosen:** to delete the record at the refusal. A plain `append` could then take some of its corrected files, and the next try would remove their rows.
- **Left:** if a plain `append` took the stray file, and the replaced partitions have had a new file since, the refusal stays. `--include` gets past it.
- **Tests:** `test_a_try_with_the_wrong_day_does_not_block_that_day` and `test_after_a_refusal_only_files_taken_into_its_days_block_it`.
