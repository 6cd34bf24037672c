//! What is done to each row between decoding and sorting, whatever its format.
//!
//! [`names`] finds the columns that options name, and [`bind`] gives a type to those that are compared. Each
//! decoder then gives a [`Filter`] their values, keeps the fields that a [`Projection`] has, and tells an
//! [`Account`] of every row that it leaves out.

mod account;
mod binding;
mod cell;
mod condition;
mod filter;
pub mod names;
mod projection;
mod pruning;
mod sql;
mod written;

pub use account::{Account, BadRow, SET_ASIDE};
pub use binding::{Evidence, bind};
pub use cell::{Cell, Kind};
pub use condition::Condition;
pub use filter::Filter;
pub use projection::Projection;
pub use pruning::Pruner;
pub use written::Written;
