//! Parquet: reading it, writing it, and making it from text.
//!
//! Rows are made from Parquet's leaf columns and turned back into them, with no Arrow arrays in
//! between. [`datum`] describes their form.

mod by_id;
mod cast;
mod convert;
mod datum;
mod deletes;
mod drift;
mod fault;
mod field_ids;
mod file_statistics;
pub(crate) mod folders;
mod from_text;
mod guessed;
mod hints;
mod hybrid;
mod julian;
mod key_columns;
mod keys;
mod layouts;
mod lookup;
mod meaning;
mod notes;
mod old_clocks;
mod old_lists;
mod presence;
mod profile;
pub(crate) mod projection;
mod read;
mod result_hints;
mod schema;
mod stored_keys;
mod target;
mod trim;
mod twins;
mod union;
mod widen;
mod write;

pub(crate) use convert::{AMONG_TEXT, Converter};
pub use deletes::{DeleteReader, DeletedRows};
pub use file_statistics::{FileStatistics, LeafStatistics, Plain};
pub use from_text::Profiler;
pub(crate) use from_text::pin_new_columns;
pub use julian::Calendar;
pub use key_columns::key_columns;
pub(crate) use lookup::{Lookup, Stretch};
pub use lookup::{Share, Source};
pub use meaning::column_type;
pub(crate) use meaning::int96_nanos;
pub(crate) use profile::spellings_of_text;
pub use profile::{columns, merge_files, merge_profiles};
pub use read::result::{ResultFile, profile_of_result};
pub(crate) use read::{
    Decoder, align, bounding_seconds, column_names, infer, paths_in_samples, wanted_tail_bytes,
};
pub use target::{Fitted, decimal_storage, named_as_partition, target};
pub(crate) use target::{check_new_name, column_in, paths_in_target, type_in_target};
pub(crate) use twins::check_twins;
pub use write::{BlockChecksums, Sought};
pub(crate) use write::{Encoder, footer_of};
