//! A stand-in cloud that speaks the S3, Lambda Invoke and Lambda Runtime protocols.
//!
//! A request enters at the `front`, which puts its client on a link. From there it goes to `s3`, which applies
//! latency, rate limits and faults on top of the `store`, or to `functions`. A cloud can span many machines: each is
//! a `member` of the `fleet`, with a front of its own. [`Cloud`] starts one member.

mod annex;
mod checksum;
mod cloud;
mod credentials;
mod fleet;
mod front;
mod functions;
mod member;
mod options;
mod refusal;
mod s3;
mod store;
mod workers;

pub use cloud::Cloud;
use fleet::Fleet;
use front::HangUp;
pub use functions::FunctionConditions;
pub use options::{Conditions, Options, Partitions, StoreFaults, from_arguments};
pub use workers::{UploadMoment, WorkerHandle, WorkerPass, Workers};
