//! Parquet: reading it, writing it, and making it from text.
//!
//! Rows are made from Parquet's leaf columns and turned back into them, with no Arrow arrays in
//! between. [`cell`] describes their form.

mod cell;
mod convert;
mod fault;
mod field_ids;
pub(crate) mod folders;
mod from_text;
mod hybrid;
mod keys;
mod layouts;
mod meaning;
mod notes;
mod profile;
mod read;
mod schema;
mod union;
mod widen;
mod widths;
mod write;

pub(crate) use convert::Converter;
pub use from_text::Profiler;
pub(crate) use meaning::int96_nanos;
pub use profile::{columns, merge_files, merge_profiles};
pub(crate) use profile::{has_only_nulls, is_inferred_text, text_because};
pub(crate) use read::{Decoder, align, bounds, infer, wanted_tail_bytes};
pub(crate) use widths::is_word;
pub(crate) use write::Encoder;
