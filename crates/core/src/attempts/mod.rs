//! The table of attempts: one row for each invocation of a job, whichever driver started it.
//!
//! The scheduler reads the [`AttemptTable`] and feeds it [`Event`]s. A driver stores its rows, and a
//! resume, `status` and `report` replay them into a table of their own. So all of them agree on
//! which workers may be running, and on what the job has cost.
//!
//! | module | holds |
//! | --- | --- |
//! | `attempt` | an *open* row, whose worker may be running |
//! | `table` | all rows, and the events that change them |
//! | `replay` | rows on their way to the store, and back |
//! | `uplink` | how long invocations wait on the driver's link |
//! | `peers` | what is usual for each kind of work |
//! | `bill` | the cost as a sum over the rows, and what the next worker may spend |
//! | `range` | how far the truth may be from the bill |
//! | `roster` | what drivers in functions have used |
//! | `handouts` | which cells are stored |
//! | `remakes` | which parts may have been made again |
//! | `incidents` | what went wrong, and what that cost |
//!
//! Times are Unix times, from a clock that runs on while the laptop sleeps.

mod attempt;
mod bill;
mod handouts;
mod incidents;
mod peers;
mod range;
mod remakes;
mod replay;
mod roster;
mod table;
#[cfg(test)]
pub(crate) mod tests;
mod uplink;

#[cfg(test)]
pub(crate) use attempt::State;
pub use attempt::Ticket;
pub(crate) use attempt::{Attempt, Demand, Role, is_timeout};
pub use handouts::Handout;
pub use incidents::{Incident, Setback, setbacks};
pub use peers::quantile;
pub use remakes::Remakes;
pub use roster::{DriverLine, Roster, Sequel};
pub(crate) use table::LONGEST_GAP;
pub use table::{AttemptTable, Event, Expectation};
