//! The store, seen through the AWS SDK.

mod buckets;
mod checksums;
mod conformance;
mod copies;
mod dead;
mod faults;
mod fleet;
mod harness;
mod journal;
mod limits;
#[path = "../common/ports.rs"]
mod ports;
mod support;
mod unserved;
mod uploads;
mod versions;
