//! The first pass over a table: its files become rows, and the rows become runs.

mod align;
mod body;
mod deletes;
mod excerpts;
mod file;
pub(super) mod read;
mod sort;

pub(super) use sort::sort;
mod specimen;
