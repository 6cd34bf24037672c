//! Keys and the formats of text, checked against other parsers and plain models. Every run draws
//! the same cases; set `PROPTEST_CASES` for more.

mod bad_rows;
mod census;
mod corpus;
mod dialects;
mod faults;
mod golden;
mod gzip;
mod inference;
mod keys;
mod limits;
mod oracles;
mod reading;
mod sorting;
mod syntax;

use proptest::test_runner::{Config, RngSeed};

/// The same `cases` cases on every run, or as many as `PROPTEST_CASES` says.
fn seeded(cases: u32) -> Config {
    Config {
        cases: std::env::var("PROPTEST_CASES").map_or(cases, |cases| cases.parse().unwrap()),
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
