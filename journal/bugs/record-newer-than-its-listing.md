# A frozen worker lost its slot just before its time limit

**Found by** relayed-billed history 9300000198, in which 33 workers ran for 0.2 s under a limit of 32. Mended in 0.7.0, by c401872b.

A new driver dates a worker by its record's age, from a listing, and by the time that the record says has passed. A record that is renewed between the listing and the reading makes the worker seem older by one renewal.
That fits the history's times, but was not traced further. The deadline now allows for one renewal, which `a_record_that_was_renewed_after_its_listing_does_not_end_its_worker_early` checks.
