//! What is done to each row between decoding and sorting, whatever its format.
//!
//! [`names`] finds the columns that options name. Each decoder then gives a [`Condition`] the values that
//! it compares, keeps the fields that a [`Projection`] has, and tells an [`Account`] of every row that it
//! leaves out.

mod account;
mod condition;
pub mod names;
mod projection;
mod pruning;
mod sql;

pub use account::{Account, BadRow, SET_ASIDE};
pub use condition::{Cell, Condition, Kind};
pub use projection::Projection;
pub use pruning::Pruner;
