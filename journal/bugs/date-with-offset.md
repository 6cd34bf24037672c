# `--type x=date` moved a value with an offset to another day

Found by an independent tester (a model). `2026-01-04T19:00:00-05:00` was stored as 2026-01-05, and that day's own midnight was
refused, because the instant was divided into days in UTC.

The day is now the one that is written, and the time must be its midnight. A key sorts as an instant, so there the offset must be zero.
The test is `a_date_is_the_day_that_is_written`. It costs nothing.
