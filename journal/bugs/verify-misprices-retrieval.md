# `verify` mispriced retrieval from cold storage classes

**Found by** an independent tester (a model).

**How it showed.** With `--input` in STANDARD_IA the bill was 1.89 times the truth, and with a result in STANDARD_IA 0.05 times (measured against the stand-in's logs).

**Cause.** The result's classes were never priced. The input's prices were set after the result had been read, and then applied to those reads too.

**Fix.** `verify` sets the prices of the result's classes before it reads the result. When prices change, the ledger keeps the fee of what has been read. Both cases now give 1.00 (measured).

**Test.** `verify_prices_the_result_and_the_input_each_by_its_own_class` in `crates/cli/tests/jobs/bill.rs`.

**Cost.** None.

**What is left.** The driver's own sample of cold input has no retrieval fee in the bill: $0.000013 for one small file in GLACIER_IR (measured). The driver counts its requests without
telling input from records, and a session has no field for the difference. No fix was tried. `the_drivers_sample_of_cold_input_is_billed` is expected to fail.
