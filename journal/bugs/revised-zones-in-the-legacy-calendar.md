# `cat` put Spark's early timestamps off in 25 zones

- **Found by:** the developers, beside Spark's table of 602 zones.
- **How it showed** (measured): A legacy time of 1890 in Manila or Casablanca was printed minutes or an hour from the one that Spark 3.5 reads.
- **Cause:** Spark's table was made once, and the tz database has revised 23 zones since. In two of Morocco, Java has another standard offset.
- **Wrong guesses** (measured on a model of the rule): That a release of 2022 would do. With 2022a, 33 zones differ, with 2022g 8, and with 2022b only Morocco's. So Spark has 2022b.
- **Fix:** For those 25, `cat` has the few offsets that 2022b gives them before 1900.
- **A second bug:** Times close to each change of the clocks were then tried, and were off in 229 zones. Within a gap or an overlap, `cat` had taken the other offset than Spark's.
- **Measured:** 367,275 times in the 602 zones, with those around each change, are all printed as Spark 3.5.10's table has them. 0.9.0 differed in 248 zones.
- **Limits:** A later tz database may revise others.
- **Test:** `test_cat_follows_javas_old_rules_for_a_zone_before_1900` in `tests/interop/test_legacy_calendar.py`.
- **Cost:** None.
