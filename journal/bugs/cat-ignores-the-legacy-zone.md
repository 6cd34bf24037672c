# `cat` put Spark's early timestamps minutes or days off

- **Found by:** the developers, and for timestamps without a zone also an independent tester (a model).
- **How it showed** (measured): A time of 1800 that was written in Los Angeles was printed 7 minutes late. A `TIMESTAMP_NTZ` of the year 1 was printed two days late, which was new [since 0.8.0](cat-names-legacy-days.md).
- **Cause:** Before 1900, Java's old rules give a zone the standard offset that it has now, and the new ones its local mean time. Spark moves instants from one to the other, and never a timestamp without a zone.
- **Fix:** `cat` does the same, with the built-in rules of the zone that the file names. **Wrong guess:** that this needs Spark's own table.
- **Measured:** 20,500 times that Spark 3.5 wrote in each of 7 zones are all printed as it reads them. 600 times in each of 602 zones agree with its table in all but 25.
- **Limits:** The others [were mended later](revised-zones-in-the-legacy-calendar.md). A file of Spark 2 names no zone, so Spark's answer depends on the reader's; `cat` takes UTC.
- **Test:** The last two of `tests/interop/test_legacy_calendar.py`.
- **Cost:** None.
