//! A file of a result as lines of text, for people and pipes.

mod json;
pub(crate) mod keyed;
mod times;
mod values;

use std::io::{self, BufReader, Read, Write};
use std::sync::Arc;

use serde_json::Value;
use skysort_core::records::Row;
use skysort_core::table::{Column, Format, KeyType, Table, find_columns};

use crate::{Decoder, Error, File, Rows};

/// Enough to decode whatever a worker can have encoded. It is a limit, and little of it is used.
const DECODER_BYTES: u64 = 4 << 30;
/// How much is read, and how many rows are gathered, at a time.
const CHUNK_BYTES: usize = 256 << 10;

/// Writes a line for each row of `file` whose key `is_wanted`, with no header. Text keeps its
/// bytes, and Parquet becomes JSON Lines. The file is one of the `result`, whose columns are `schema`.
pub fn print(
    result: &Table,
    schema: &[Column],
    file: &Arc<dyn File>,
    is_wanted: impl Fn(&[u8]) -> bool,
    out: &mut impl Write,
) -> Result<(), Error> {
    if result.format != Format::Parquet {
        return for_each_row(result, file, |row| {
            if is_wanted(row.key) {
                out.write_all(row.payload)?;
                out.write_all(b"\n")?;
            }
            Ok(())
        });
    }
    let mut selection = Vec::new();
    for_each_row(result, file, |row| {
        selection.push(is_wanted(row.key));
        Ok(())
    })?;
    json::print(
        file,
        selection,
        &folder_values(result, schema, file.name()),
        out,
    )
}

/// The name and the JSON of each column that the folders of the file called `name` give.
fn folder_values(result: &Table, schema: &[Column], name: &str) -> Vec<(String, Value)> {
    let values = result.partition_values(&result.key_of_folder(name).unwrap_or_default());
    let names = Vec::from_iter(schema.iter().map(|it| &it.name));
    let levels = result.partitions.iter().zip(&result.keys).zip(values);
    Vec::from_iter(levels.filter_map(|((level, key), value)| {
        let name = Some(&key.name).filter(|_| level.period.is_none())?;
        let [name] = result.path(name) else {
            return None;
        };
        let column = &schema[*find_columns(&names, name).first()?];
        let is_literal = key.key_type == KeyType::Number || column.column_type == "Boolean";
        let literal = (value.as_ref().filter(|_| is_literal)).and_then(|it| it.parse().ok());
        Some((column.name.clone(), literal.unwrap_or(value.into())))
    }))
}

fn for_each_row(
    table: &Table,
    file: &Arc<dyn File>,
    mut take: impl FnMut(Row<'_>) -> io::Result<()>,
) -> Result<(), Error> {
    let mut deliver = |chunk: &mut Vec<u8>| {
        Row::all(chunk).try_for_each(&mut take)?;
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(CHUNK_BYTES, &mut deliver);
    let mut decoder = Decoder::new(table, DECODER_BYTES);
    decoder.decode(file, 0..file.bytes(), &mut Reader::at(file, 0), &mut rows)?;
    Ok(rows.flush()?)
}

/// A file from some offset on.
pub struct Reader {
    file: Arc<dyn File>,
    offset: u64,
}

impl Reader {
    /// The bytes of `file` from `offset` on.
    pub fn at(file: &Arc<dyn File>, offset: u64) -> BufReader<Self> {
        let file = Arc::clone(file);
        BufReader::with_capacity(CHUNK_BYTES, Self { file, offset })
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.file.bytes().min(self.offset + buffer.len() as u64);
        let bytes = self.file.read(self.offset.min(end)..end)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.offset = end;
        Ok(bytes.len())
    }
}
