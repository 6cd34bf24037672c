//! What is done to each row between decoding and sorting, whatever its format.
//!
//! [`names`] finds the columns that options name, and [`pin_columns`] gives a type to those that are compared. Each
//! decoder then gives a [`Filter`] their values, keeps the fields that a [`Projection`] has, and tells an
//! [`Account`] of every row that it leaves out.

mod account;
pub mod batch;
mod cell;
mod condition;
pub mod extent;
mod filter;
pub mod names;
mod projection;
mod pruning;
mod sql;
mod usage;
mod written;

pub use account::{Account, BadRow, SET_ASIDE};
pub use cell::{Cell, Kind};
pub use condition::Condition;
pub use filter::{Filter, unknown_twin};
pub use projection::Projection;
pub use pruning::Pruner;
pub use usage::{Kinds, Usage, pin_columns};
pub use written::Written;
