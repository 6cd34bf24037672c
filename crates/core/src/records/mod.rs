//! Records and the computations on them. Only [`Layout`] knows how bytes become records and keys.

mod code;
mod fixed;
mod framing;
mod generate;
mod layout;
mod merge;
mod packed;
mod pen;
mod row;
pub(crate) mod short;
mod sort;
mod summary;
mod ties;
mod token;

pub use fixed::{Fixed, LayoutError};
pub(crate) use framing::common_prefix;
pub use generate::{Generator, Keys};
pub use layout::{Layout, RowEstimate};
pub use merge::{Block, Merger, Place, Point};
pub use packed::{Model, Packed, Packer};
pub use pen::Pen;
pub use row::Row;
pub use sort::{Sorted, Sorter};
pub use summary::{Checksum, Encoded, Summary, Totals};
pub use ties::{Divider, Edges, Reach, Ties};
pub use token::{APPENDED_BYTES, TYPED, Token, append};
