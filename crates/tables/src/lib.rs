//! Reading and writing CSV, TSV, JSON Lines, plain lines and Parquet. It does no I/O of its own.
//!
//! - [`infer`] completes what the user asked for, from a little of a few files.
//! - [`align`] moves the ends of a split to where a file can be divided, and a [`Decoder`] turns
//!   what lies between them into [rows](skysort_core::records::Row).
//! - A [`Converter`] gives a row the form that the result has, and an [`Encoder`] writes a file.
//!   A [`Compressor`] compresses one as a whole, whatever it holds.
//! - [`write_clicks`] makes test data, and [`printers`] show a result as text.

mod census;
mod compressor;
mod decoder;
mod encoder;
mod error;
mod folders;
mod generate;
mod infer;
mod io;
mod listing;
mod own_values;
mod parquet;
mod partitions;
mod print;
mod schema;
mod spellings;
mod text;
mod transform;
mod typed;
mod types;

pub use census::doubt_about;
pub use compressor::Compressor;
pub use decoder::{Decoder, align};
pub use encoder::{Converter, Encoder, Tail, head_of_pieces, joined_footer};
pub use error::Error;
pub use generate::{clicks_profile, clicks_table, write_clicks};
pub use infer::{Inferred, Sample, infer, infer_empty, infer_in};
pub use io::{File, Rows};
pub use listing::Listing;
pub use own_values::{Naming, OwnValues};

pub use parquet::{
    BlockChecksums, Calendar, FileStatistics, Fitted, LeafStatistics, Plain, Profiler, ResultFile,
    Share, Sought, Source, column_type, columns, decimal_storage, key_columns, merge_files,
    merge_profiles, named_as_partition, profile_of_result, target,
};
pub use parquet::{DeleteReader, DeletedRows};
pub use partitions::expected_partitions;
pub use print::keyed::{KeyedLine, TableFile};
pub use print::{Printer, Reader, printers};
pub use text::Duplicates;
pub use transform::Pruner;
pub use transform::extent::{Bound, Edge, Extent, Matching, Predicate};

use folders::Folders;

/// The largest record of the input, in bytes.
pub const MAX_RECORD_BYTES: usize = 2 << 20;
