//! Giving payloads the form that the rows of a Parquet result have.

use std::collections::HashMap;

use skysort_core::table::{Format, Profile, Table};

use super::cell::ID_BYTES;
use super::from_text::Shredder;
use super::profile::{Seen, of_input};
use super::widen::Widener;
use crate::Error;

pub(crate) struct Converter {
    source: Source,
    row: Vec<u8>,
}

enum Source {
    Text(Box<Shredder>),
    Parquet {
        /// The id of the result's schema.
        id: [u8; ID_BYTES],
        /// For each other schema of the input.
        wideners: HashMap<[u8; ID_BYTES], Widener, foldhash::fast::RandomState>,
    },
}

impl Converter {
    pub fn new(table: &Table, profile: &Profile) -> Result<Self, Error> {
        let seen = Seen::of(table, profile)?;
        let result = seen.schema()?;
        let source = match &seen {
            Seen::Fields(fields) if table.format != Format::Parquet => {
                Source::Text(Box::new(Shredder::new(table, fields, &result)))
            }
            _ => {
                let schemas = seen.schemas()?;
                let others = schemas.iter().filter(|schema| schema.id != result.id);
                let wideners = others.map(|schema| (schema.id, Widener::new(schema, &result)));
                Source::Parquet {
                    id: result.id,
                    wideners: wideners.collect(),
                }
            }
        };
        Ok(Self {
            source,
            row: Vec::new(),
        })
    }

    #[inline]
    pub fn convert(&mut self, payload: &[u8]) -> Result<Option<&[u8]>, Error> {
        self.row.clear();
        match &mut self.source {
            Source::Text(shredder) => shredder
                .shred(payload, &mut self.row)
                .ok_or_else(unforeseen)?,
            Source::Parquet { id, .. } if payload.starts_with(id) => return Ok(None),
            Source::Parquet { wideners, .. } => {
                let widener = payload.first_chunk().and_then(|id| wideners.get_mut(id));
                (widener
                    .ok_or_else(unforeseen)?
                    .widen(payload, &mut self.row))
                .map_err(of_input)?;
            }
        }
        Ok(Some(&self.row))
    }
}

#[cold]
fn unforeseen() -> Error {
    Error::Input(
        "a row does not fit the columns that the sort found in its input, so it is from a file that \
         has been added or changed since"
            .to_owned(),
    )
}
