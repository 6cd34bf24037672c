# A listing of versions left out one that existed throughout

- **Found by:** an independent tester (a model).
- **How it showed:** 84 of 2,124 listings on one machine, while a newer version came and went (measured).
- **Cause:** Current names and history were listed one after the other, and an entry can move either way between them.
- **Fix:** One query takes both under one lock.
- **Test:** `a_version_is_listed_while_newer_ones_come_and_go` in `crates/local-cloud/tests/store/versions.rs`.
- **Cost:** None.
