//! Records and the computations on them. Only [`Layout`] knows how bytes become records and keys.

mod generate;
mod layout;
mod merge;
mod row;
mod sort;
mod summary;

pub use generate::{Generator, Keys};
pub use layout::{Layout, LayoutError};
pub use merge::{Block, Merger, Place, Point};
pub use row::Row;
pub use sort::{Sorted, Sorter};
pub use summary::{Checksum, Summary, Totals};
