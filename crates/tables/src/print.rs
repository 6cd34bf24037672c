//! A file of a result as lines of text, for people and pipes.

mod json;
pub(crate) mod keyed;
mod text;
mod times;
mod values;

use std::io::{self, BufReader, Read, Write};
use std::sync::Arc;

use serde_json::Value;
use skysort_core::dataset::KeyBounds;
use skysort_core::table::{Column, Format, KeyType, Table, find_columns};

use self::json::Json;
use crate::parquet::Lookup;
use crate::{Error, File, Source};

/// Enough to decode whatever a worker can have encoded. It is a limit, and little of it is used.
const DECODER_BYTES: u64 = 4 << 30;
/// How much is read, and how many rows are gathered, at a time.
const CHUNK_BYTES: usize = 256 << 10;

/// Writes some consecutive lines. It needs nothing of the others, so each can have a thread.
pub type Printer = Box<dyn FnOnce(&mut dyn Write) -> Result<(), Error> + Send>;

/// What writes a line for each row of `file` whose key is within `bounds`, in order and with no header. Text keeps its
/// bytes, and Parquet becomes JSON Lines. The file is one of the `result`, whose columns are `schema`.
pub fn printers(
    result: &Table,
    schema: &[Column],
    file: Arc<dyn Source>,
    bounds: KeyBounds,
) -> Result<Vec<Printer>, Error> {
    if result.format != Format::Parquet {
        let (table, file) = (result.clone(), file as Arc<dyn File>);
        return Ok(vec![Box::new(move |out| {
            text::print(&table, &file, &bounds, out)
        })]);
    }
    let of_folders = folder_values(result, schema, file.name());
    let json = Arc::new(Json::new(Lookup::new(result, file, &bounds)?, of_folders)?);
    let printer = |share| {
        let json = Arc::clone(&json);
        Box::new(move |out: &mut dyn Write| json.print(share, out)) as Printer
    };
    Ok(json.lookup.shares().into_iter().map(printer).collect())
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
