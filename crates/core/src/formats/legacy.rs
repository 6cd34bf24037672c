//! What earlier releases stored otherwise, and how it is read.

pub mod request;
