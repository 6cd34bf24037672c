//! The distinct schemas of an input, in little room.
//!
//! Files that differ mostly have the same few columns, in other combinations. So each version of a
//! column is kept once, and a schema is a list of their numbers.

use std::collections::{BTreeMap, HashMap};

use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::schema::types::TypePtr;

use super::datum::ID_BYTES;
use super::fault::{Fault, Result};
use super::schema::Schema;

/// Each worker of the last pass holds the text, and all that it unpacks to.
const MAX_TEXT_BYTES: usize = 4 << 20;

type Id = [u8; ID_BYTES];

#[derive(Default)]
pub(super) struct Layouts {
    /// Each version of each column.
    pub columns: Vec<TypePtr>,
    /// The numbers of each schema's columns.
    pub schemas: BTreeMap<Id, Vec<u32>>,
    /// The numbers of the versions that have each name, for those that were added.
    versions: HashMap<String, Vec<u32>>,
}

impl Layouts {
    /// Adds `schema`, and says whether it is new.
    pub fn add(&mut self, schema: &Schema) -> Result<bool> {
        if self.has(schema)? {
            return Ok(false);
        }
        let numbers = schema.columns().iter().map(|column| {
            let versions = self.versions.entry(column.name().to_owned()).or_default();
            let mut known = versions.iter().copied();
            (known.find(|&number| self.columns[number as usize] == *column)).unwrap_or_else(|| {
                versions.push(self.columns.len() as u32);
                self.columns.push(column.clone());
                self.columns.len() as u32 - 1
            })
        });
        self.schemas.insert(schema.id, numbers.collect());
        Ok(true)
    }

    /// Whether `schema` is among them. Rows name their schema by its CRC, so one that only has the
    /// same id as another is refused.
    pub fn has(&self, schema: &Schema) -> Result<bool> {
        if !self.schemas.contains_key(&schema.id) {
            return Ok(false);
        }
        if self.schema(&schema.id)?.bare_file()? == schema.bare_file()? {
            return Ok(true);
        }
        Err(Fault::Refused(
            "two of the files' schemas have the same checksum, by chance. Sort half of the files \
             first, and then its result with the other half"
                .to_owned(),
        ))
    }

    /// The one that has this `id`, without notes.
    pub fn schema(&self, id: &Id) -> Result<Schema> {
        let column = |&number: &u32| self.columns[number as usize].clone();
        Schema::new(self.schemas[id].iter().map(column).collect(), Vec::new())
    }

    /// One line of text: compressed JSON, in base 64.
    pub fn to_text(&self) -> Result<String> {
        let columns = Schema::new(self.columns.clone(), Vec::new())?.to_text()?;
        let json = serde_json::to_vec(&(columns, Vec::from_iter(&self.schemas)));
        let json = json.expect("layouts are plain data");
        let text = BASE64_STANDARD.encode(zstd::encode_all(&json[..], 0)?);
        if text.len() > MAX_TEXT_BYTES {
            return Err(Fault::Refused(format!(
                "the files have {} different schemas, which is too many for one job. Sort half of \
                 the files first, and then its result with the other half",
                self.schemas.len()
            )));
        }
        Ok(text)
    }

    pub fn from_text(text: &str) -> Result<Self> {
        let json = zstd::decode_all(&BASE64_STANDARD.decode(text).unwrap_or_default()[..])?;
        let (columns, schemas): (String, Vec<(Id, Vec<u32>)>) =
            serde_json::from_slice(&json).map_err(std::io::Error::from)?;
        let columns = Schema::from_text(&columns)?.columns().to_vec();
        let mut numbers = schemas.iter().flat_map(|(_, numbers)| numbers);
        if numbers.any(|&number| number as usize >= columns.len()) {
            return Err(Fault::damaged("a schema has a column that is not listed"));
        }
        Ok(Self {
            columns,
            schemas: schemas.into_iter().collect(),
            ..Self::default()
        })
    }
}
