//! The driver and the worker, and their clients for the store and the functions.
//!
//! A [`Client`] is the driver: it checks the input, claims a job, runs `skysort-core`'s scheduler
//! against real workers, and commits. [`worker`] is the other end of an invocation. They meet only
//! in the store.

mod columns;
mod commit;
pub mod doctor;
mod driver;
mod error;
mod fate;
pub mod invoker;
pub mod worker;

pub use driver::{
    Check, Cleaned, Client, Content, Environment, Event, Fleet, GenerateRequest, Generated,
    JobHandle, KeyBounds, Listed, Preview, Progress, ResultFiles, S3Address, Settings, SortOptions,
    Sorted, Standing, State, Status, Verified,
};
pub use error::{Error, ErrorKind, Remedy, Result};
pub use skysort_store::{self as store, Location, aws, http};
pub use worker::list::Inputs;
