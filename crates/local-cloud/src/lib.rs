//! A stand-in cloud that speaks the S3, Lambda Invoke and Lambda Runtime protocols.
//!
//! A request enters at the `front`, which puts it on the link of one of its `clients`. From there
//! it goes to `s3`, which applies latency, rate limits and faults on top of the `store`, or to
//! `functions`. A cloud can span many machines: each is a `member` of the `fleet`, with a front of
//! its own. [`Cloud`] starts one member.
//!
//! Each group of modules below uses only those before it, and no two modules use each other.

/// Unlike the usual one, this does not panic on a full disk or a closed terminal, which would end
/// the task that prints.
macro_rules! eprintln {
    ($($words:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr().lock(), $($words)*);
    }};
}

// Plain data.
mod batch;
mod checksum;
mod credentials;
mod entry;
mod messages;
mod options;
mod refusal;

// The network.
mod clients;
mod fleet;
mod lookout;
mod setup;

// The services.
mod annex;
mod catalog;
mod functions;
mod s3;
mod servers;
mod store;
mod workers;

// One process.
mod cloud;
mod front;
mod member;

pub use cloud::Cloud;
pub use functions::{Function, ScaleUp};
pub use messages::UploadMoment;
pub use options::{
    Conditions, DriverConditions, FunctionConditions, Options, Partitions, StoreFaults, Strike,
    from_arguments,
};
pub use servers::{Server, Servers, Transfer};
pub use workers::{WorkerHandle, WorkerPass, Workers};
