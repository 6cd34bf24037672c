# `verify` billed too few requests for cold files

**Found by** an independent tester (a model).

**How it showed.** For results in GLACIER_IR the bill was 0.89 and 0.91 of the truth (measured against the stand-in's logs).

**Cause.** Two GETs of each invocation were taken for looks at the job's outcome, at the standard price. The workers of `verify` make none.

**Fix.** All GETs of a scan are priced as reads of its files. Both cases now give 1.00 (measured).

**Test.** `verify_prices_every_request_for_a_cold_file` in `crates/cli/tests/jobs/bill.rs`.

**Cost.** None.
