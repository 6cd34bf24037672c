//! The object store: single tries of requests, with their latency, rate limits and faults.
//!
//! It follows the stand-in's store, under the same options. Retries and hedging are the engine's.

mod body;
mod folder;
mod limits;
mod objects;
mod request;
mod uploads;

pub use folder::Folder;
pub use limits::RateLimits;
pub use objects::{Content, Object, Objects, etag_version};
pub use uploads::Uploads;
