//! Giving payloads the form that the rows of a Parquet result have.

use skysort_core::records::Row;
use skysort_core::table::{Format, Profile, Table};

use super::datum::{ID_BYTES, Leaf};
use super::from_text::{Shredder, check_nested_types};
use super::keys::KeyColumn;
use super::profile::{Seen, of_input};
use super::widen::Widener;
use crate::Error;

pub(crate) struct Converter {
    source: Converted,
    /// The result's.
    leaves: Vec<Leaf>,
    keys: Vec<KeyColumn>,
    row: Vec<u8>,
}

enum Converted {
    Text(Box<Shredder>),
    Parquet {
        /// The id of the result's schema.
        id: [u8; ID_BYTES],
        widener: Box<Widener>,
    },
}

impl Converter {
    pub fn new(table: &Table, profile: &Profile) -> Result<Self, Error> {
        let seen = Seen::of(table, profile)?;
        let result = seen.schema()?;
        let source = match &seen {
            Seen::Fields(fields) | Seen::Renamed { fields, .. }
                if table.format != Format::Parquet =>
            {
                check_nested_types(table, fields).map_err(of_input)?;
                Converted::Text(Box::new(Shredder::new(table, fields, &result)))
            }
            _ => Converted::Parquet {
                id: result.id,
                widener: Box::new(Widener::new(seen.layouts()?, &result).map_err(of_input)?),
            },
        };
        Ok(Self {
            source,
            leaves: result.leaves(),
            keys: KeyColumn::all(&table.keys, &result).map_err(of_input)?,
            row: Vec::new(),
        })
    }

    #[inline]
    pub fn convert(&mut self, payload: &[u8]) -> Result<Option<&[u8]>, Error> {
        self.row.clear();
        match &mut self.source {
            Converted::Text(shredder) => shredder
                .shred(payload, &mut self.row)
                .ok_or_else(unforeseen)?,
            Converted::Parquet { id, .. } if payload.starts_with(id) => return Ok(None),
            Converted::Parquet { widener, .. } => (widener.widen(payload, &mut self.row))
                .ok_or_else(unforeseen)?
                .map_err(of_input)?,
        }
        // No key is much more than twice as large as its datum.
        if self.row.len() * (1 + 3 * self.keys.len()) > Row::MAX_BYTES {
            self.check_size()?;
        }
        Ok(Some(&self.row))
    }

    /// Refuses a row that has grown too large to be read back from the result.
    #[cold]
    fn check_size(&self) -> Result<(), Error> {
        let mut key = Vec::new();
        if self.row.len() <= Row::MAX_BYTES {
            let mut rest = &self.row[ID_BYTES..];
            let datums: Vec<_> = self
                .leaves
                .iter()
                .map(|leaf| leaf.take_datum(&mut rest))
                .collect();
            for column in &self.keys {
                column
                    .encode(datums[column.index], &mut key)
                    .map_err(of_input)?;
            }
        }
        if Row::HEADER_BYTES + key.len() + self.row.len() <= Row::MAX_BYTES {
            return Ok(());
        }
        Err(Error::Input(format!(
            "a row and its key are larger than the limit of {} MiB once the row has a null for each \
             field that only other rows have. Sort text without --to parquet, and Parquet files that \
             differ separately",
            Row::MAX_BYTES >> 20
        )))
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
