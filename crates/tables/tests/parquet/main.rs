//! Parquet, checked against the parquet crate's own Arrow reader and writer. Every run draws the
//! same cases.

mod bad_input;
mod folders;
mod from_text;
mod job;
mod keys;
mod memory;
mod nested_types;
mod notes;
mod numbers;
mod printing;
mod random;
mod round_trip;
mod shortcuts;
mod support;
mod types;
mod unions;
mod writing;
