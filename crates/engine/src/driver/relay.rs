//! Drivers in functions. A [relay](skysort_core::relay) of them carries out a `sort` or a `resume`,
//! and the laptop only watches. The one on duty runs the same code as a laptop would, under the same lease.
//!
//! ```text
//! commands ── control ──▶ store ◀── bulletin ── driver on duty ──▶ workers
//!    ▲                      │ ▲                      │ event
//!    └────── bulletin ──────┘ └───── heartbeat ── standby
//! ```
//!
//! - An OUTPUT has one [`control`] record, which names its one relay. That has [`records`] of its own.
//! - [`starting`] decides whether a relay can carry out a [`command`]. The laptop is then [`watching`] it, as it is when
//!   [`waiting`] for someone else's job.
//! - A driver is on [`standby`] and [`preparing`] until it takes the [`duty`]. Its [`meter`] puts both in the job's bill.
//! - On duty it gathers the news of its [`shift`], and keeps [`publishing`] them.
//! - Both laptops and drivers are [`summoning`] the next. The queue's last relay is also [`rescuing`] those that have no standby.
//! - A function's process is [`hosting`] it, and gathers its [`log`].

mod command;
mod control;
mod duty;
mod hosting;
mod log;
mod meter;
mod preparing;
mod publishing;
mod reading;
mod records;
mod rescuing;
mod shift;
mod standby;
mod starting;
mod summoning;
mod waiting;
mod watching;

pub use control::CloudDrivers;
pub(super) use control::{Found, Standing, read_control};
pub(super) use records::{Relay, Tallies};
use serde::{Deserialize, Serialize};
pub(super) use shift::Shift;
pub(super) use starting::Subject;

/// Where a sort's driver runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Driver {
    /// In this process.
    Laptop,
    /// In a function, so that the job goes on without this process.
    Cloud,
}
