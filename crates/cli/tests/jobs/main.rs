//! Whole jobs through the real program, on local paths and on the stand-in cloud, judged byte for
//! byte by a plain stable sort. Every run draws the same cases; set `PROPTEST_CASES` for more.

#[path = "../../../core/tests/core/data.rs"]
mod data;

// One module for each file in this folder.
automod::dir!("tests/jobs");
