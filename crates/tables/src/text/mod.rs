//! CSV, TSV, JSON Lines and plain lines.
//!
//! Bytes pass through a [`source`], which decompresses them, into a [`window`]. A [`scanner`] finds
//! the records there, checks them, and locates the values of the [`keys`]. Nothing else in a record
//! is parsed: its bytes are the row's payload.

mod align;
pub(crate) mod csv;
mod decoder;
mod drift;
mod duplicates;
mod earlier;
mod editor;
mod encoder;
mod evidence;
pub(crate) mod fault;
mod folders;
mod guess;
mod gzip;
mod head;
mod infer;
mod joined;
pub(crate) mod json;
mod keys;
pub(crate) mod lines;
mod names;

mod resume;
mod scanner;
mod shortcut;
mod source;
mod window;

pub(crate) use align::align;
pub(crate) use csv::header::SEARCHED_LINES;
pub(crate) use decoder::Decoder;
pub use duplicates::Duplicates;
pub(crate) use earlier::are_lines;
pub(crate) use encoder::{Encoder, head};
pub(crate) use guess::is_whole;
pub(crate) use head::Head;
pub(crate) use infer::{ALL_EMPTY, infer};
pub(crate) use names::project_dialect;
pub(crate) use scanner::Record;
pub(crate) use source::compression;
