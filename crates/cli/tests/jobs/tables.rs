//! Sorting CSV, TSV, JSON Lines, plain lines and Parquet.

mod bad_input;
mod commands;
mod files;
mod folders;
mod guesses;
mod rows;
mod sorting;
mod splits;
