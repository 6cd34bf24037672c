//! Iceberg tables that sorts are committed to. Workers do not link this crate.
