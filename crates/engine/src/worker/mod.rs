//! The worker: one invocation does a span of cells.
//!
//! Three things go on at once, so that both directions of the link stay busy. Tasks on the I/O
//! thread download into pages of a [`pool`]; other threads turn those into finished cells; and the
//! I/O thread uploads the cells. Each waits for the others only when the pool is empty, which is
//! also what bounds the worker's memory.

mod audit;
mod cell;
mod cut;
mod digest;
mod fetch;
mod heartbeat;
mod idle_link;
mod in_order;
mod indexes;
mod invocation;
mod join;
pub mod list;
mod memory;
mod merge;
mod outbox;
mod pace;
mod part;
mod pieces;
mod pool;
mod probe;
mod profile;
#[cfg(target_os = "linux")]
mod program;
mod serve;
mod sort;
mod spills;
mod split;
mod stop;
mod table;
mod unpack;
#[cfg(target_os = "linux")]
mod watchdog;

pub use fetch::Intermediate;
pub(crate) use fetch::cuts;
pub use idle_link::IdleLink;
pub use indexes::unless_lost;
pub use invocation::Invocation;
pub use merge::{OldFile, is_checked, pins_of_job};
pub use outbox::{Cell, Outbox};
pub use pace::Processor;
pub use pieces::resolve;
pub use serve::{produce, serve_lambda, serve_stdio};
pub use stop::{input_stop, intermediate_stop, store_stop};
