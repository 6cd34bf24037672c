//! Work that goes over data once and keeps its order: making test data, and reading records to
//! summarize them.

mod generate;
mod scan;

pub(super) use generate::generate;
pub(super) use scan::scan;
