# GeoParquet files in different coordinate systems were merged

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** degrees and metres became one binary column, with exit 0 (measured).
- **Cause:** The note `geo` was dropped unread.
- **Fix:** Each column's CRS and edges are a claim that files must agree on. A CRS is compared by its code, or else by its whole definition.
  A result keeps the claim as `skysort.coordinates`, so later merges are checked too. Results of 0.3.0 and earlier claim nothing.
- **Test:** `shapes_in_different_coordinates_are_refused` in `crates/tables/tests/parquet/notes.rs`.
- **Cost** (reasoned): One more pair in such a result's footer. One CRS without a code that two writers word differently is refused.
