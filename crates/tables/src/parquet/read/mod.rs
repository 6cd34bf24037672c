//! Turning Parquet files into rows.

mod column;
mod delta;
mod footer;
mod group;
mod infer;
mod inflate;
mod page;
mod source;
mod thrift;
mod values;
mod window;

use std::io::{self, BufRead};
use std::ops::Range;
use std::sync::Arc;

use parquet::file::metadata::FileMetaData;
use skysort_core::table::{FolderColumn, Key, Profile, Table};

use self::footer::Footer;
use self::group::GroupReader;
pub(crate) use self::infer::{infer, wanted_tail_bytes};
use self::source::{GroupBytes, pass, take};
use super::fault::{Fault, Result};
use super::folders::Missing;
use super::keys::KeyColumn;
use super::profile::{Seen, add_schema};
use super::schema::Schema;
use crate::census::Counter;
use crate::{Error, File, Rows};

/// The most that is spent on a footer where no memory is given: what the largest worker's decoder
/// has.
const MAX_FOOTER_MEMORY_BYTES: u64 = 2 << 30;

/// The start of the first row group at or after `offset`, apart from the file's first, or else the
/// file's end.
pub(crate) fn align(file: &Arc<dyn File>, offset: u64) -> std::result::Result<u64, Error> {
    let footer = Footer::read(&**file, MAX_FOOTER_MEMORY_BYTES);
    let footer = footer.map_err(|fault| fault.of_file(file.name()))?;
    let mut starts = footer.groups.iter().skip(1).map(|group| group.range.start);
    Ok(starts
        .find(|&start| start >= offset)
        .unwrap_or(file.bytes()))
}

/// Reads the Parquet files of one table.
pub(crate) struct Decoder {
    keys: Vec<Key>,
    /// See [`GroupReader::guessed`].
    guessed: Vec<String>,
    folders: Vec<FolderColumn>,
    memory_bytes: u64,
    /// The last file's. Files that follow each other mostly have the same.
    layout: Option<Layout>,
    /// The distinct schemas since the last profile.
    schemas: Vec<String>,
}

/// What follows from a file's schema.
struct Layout {
    file: FileMetaData,
    /// See [`Footer::modern`].
    modern: Vec<String>,
    schema: Schema,
    text: String,
    keys: Vec<KeyColumn>,
    missing: Missing,
    /// The datums of the missing columns in the last file.
    constants: Vec<Vec<u8>>,
}

impl Decoder {
    pub fn new(table: &Table, memory_bytes: u64) -> Self {
        Self {
            keys: table.keys.clone(),
            guessed: table.guesses.strings.clone(),
            folders: table.folders.clone(),
            memory_bytes,
            layout: None,
            schemas: Vec::new(),
        }
    }

    pub fn decode(
        &mut self,
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
        counter: &mut Counter,
        rows: &mut Rows<'_>,
    ) -> std::result::Result<(), Error> {
        let outcome = self.read(file, range, body, counter, rows);
        outcome.map_err(|fault| fault.of_file(file.name()))
    }

    pub fn take_profile(&mut self) -> Option<Profile> {
        Some(Seen::Schemas(std::mem::take(&mut self.schemas)).into_profile())
    }

    fn read(
        &mut self,
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
        counter: &mut Counter,
        rows: &mut Rows<'_>,
    ) -> Result<()> {
        if range == (0..file.bytes()) && range.end <= self.memory_bytes / 4 {
            let bytes = take(body, range.end)?;
            let footer = Footer::read(&(String::new(), bytes.clone()), self.memory_bytes)?;
            let reader = self.reader(file.path(), &footer, self.memory_bytes - range.end)?;
            for group in &footer.groups {
                let source = GroupBytes::Held {
                    start: 0,
                    bytes: bytes.clone(),
                };
                reader.read(group, source, group.rows, counter, rows)?;
            }
        } else if !range.is_empty() {
            let footer = Footer::read(&**file, self.memory_bytes)?;
            let reader = self.reader(file.path(), &footer, self.memory_bytes)?;
            let mut position = range.start;
            for group in footer
                .groups
                .iter()
                .filter(|g| range.contains(&g.range.start))
            {
                let Range { start, end } = group.range;
                if end > range.end {
                    return Err(Fault::damaged("its footer changed while it was being read"));
                }
                pass(body, start - position, |_| ())?;
                let source = if reader.can_hold(group) {
                    let bytes = take(body, end - start)?;
                    GroupBytes::Held { start, bytes }
                } else {
                    GroupBytes::reread(file, start..end, body)?
                };
                reader.read(group, source, group.rows, counter, rows)?;
                position = end;
            }
        }
        io::copy(body, &mut io::sink())?;
        Ok(())
    }

    /// A reader for the file at `path` with this `footer`, whose schema it adds to the profile.
    fn reader<'a>(
        &'a mut self,
        path: &'a str,
        footer: &Footer,
        memory_bytes: u64,
    ) -> Result<GroupReader<'a>> {
        let file = &footer.file;
        let layout = match self.layout.take() {
            Some(last)
                if last.file.schema() == file.schema()
                    && last.modern == footer.modern
                    && last.file.key_value_metadata() == file.key_value_metadata() =>
            {
                last
            }
            _ => {
                let (missing, schema) =
                    Missing::new(&self.folders, Schema::of_file(file)?, &footer.modern)?;
                Layout {
                    file: file.clone(),
                    modern: footer.modern.clone(),
                    text: schema.to_text()?,
                    keys: KeyColumn::all(&self.keys, &schema)?,
                    schema,
                    missing,
                    constants: Vec::new(),
                }
            }
        };
        let layout = self.layout.insert(layout);
        layout.constants = layout.missing.datums(path)?;
        add_schema(&mut self.schemas, &layout.text);
        Ok(GroupReader {
            schema: &layout.schema,
            keys: &layout.keys,
            guessed: &self.guessed,
            path,
            constants: &layout.constants,
            memory_bytes,
        })
    }
}
