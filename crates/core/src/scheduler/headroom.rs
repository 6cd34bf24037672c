//! Larger workers for the cells at which one has run out of memory.
//!
//! The task stays as it was, so its cells keep their bytes, and all the added memory is spare.

use crate::platform::Platform;
use crate::step::Span;

/// The spans whose workers have run out of memory, each with that worker's size.
#[derive(Debug, Default)]
pub(super) struct Headroom(Vec<(Span, u64)>);

impl Headroom {
    pub fn on_out_of_memory(&mut self, span: Span, size: u64) {
        self.0.push((span, size));
    }

    /// The size of the worker for `span`, whose task assumes `memory_bytes`. It is larger than any
    /// that has run out at those cells, if the platform has such a size.
    pub fn size(&self, span: &Span, memory_bytes: u64, platform: &Platform) -> u64 {
        let overlaps = |other: &Span| {
            other.step == span.step
                && other.cells.start < span.cells.end
                && span.cells.start < other.cells.end
        };
        let too_small = self.0.iter().filter(|(other, _)| overlaps(other));
        let needed = too_small.fold(memory_bytes, |needed, (_, size)| needed.max(size + 1));
        platform.billed_bytes(needed)
    }
}
