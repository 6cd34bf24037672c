//! Puts the worker on Lambda, and takes it off again.
//!
//! A deployment is one function with a version for each smaller memory size, one role with one
//! inline policy, any scratch buckets, and the function's *companions*: extra functions like it, and
//! one for drivers, which has a role of its own. Each carries a tag, and nothing without the tag is
//! changed or removed. [`Deployer`] first reads what exists and returns the [`Step`]s that remain,
//! so a dry run is a plan that is not applied, and an interrupted run is finished by running it
//! again. A [`Template`] is the plan of a first deploy, for CloudFormation to apply.

mod access;
mod apply;
mod buckets;
mod companions;
mod deployer;
mod error;
mod function;
mod memo;
mod package;
mod plan;
mod retry;
mod role;
mod sizes;
mod tags;
mod template;
mod updates;
mod worker;

pub use skysort_core::functions::MOST_WORKER_FUNCTIONS;

pub use crate::access::{Access, Location};
pub use crate::buckets::MOST_SCRATCH_BUCKETS;
pub use crate::deployer::Deployer;
pub use crate::error::Error;
pub use crate::function::FunctionName;
pub use crate::package::Architecture;
pub use crate::plan::{Note, Plan, Policy, Request, Step};
pub use crate::tags::{Tag, Tags};
pub use crate::template::Template;
pub use crate::worker::zipped_worker;

/// The key and value that mark a function, a role or a bucket as made here.
const OWNER_TAG: (&str, &str) = ("managed-by", "skysort");
