//! Properties of the core, each checked against a plain model. Every run draws the same cases; set
//! `PROPTEST_CASES` for more.

mod band;
mod cuts;
mod damage;
mod data;
mod foreign;
mod golden;
mod input;
mod kernels;
mod packed;
mod parsers;
mod plans;
mod platform;
mod proof;
mod rows;
mod samples;
mod subtotals;
