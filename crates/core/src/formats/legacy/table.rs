//! The tables in the manifests and job records of releases up to 0.9.1.

use serde::Deserialize;

use crate::table::{ColumnType, Description, Doubts, Evidence, KeyType, Schema};

/// The notes of those releases that can still stop a merge. The others changed values, and are ignored.
#[derive(Deserialize)]
pub struct Notes {
    /// The names of the keys whose types came from the sample.
    #[serde(default)]
    key_types: Vec<String>,
    /// The strings of a Parquet input that a conversion had chosen.
    #[serde(default)]
    strings: Vec<String>,
    /// Whether it had no others of that kind. Releases up to 0.6.0 did not tell.
    #[serde(default)]
    has_all_strings: bool,
    #[serde(flatten)]
    schema: Schema,
    #[serde(flatten)]
    doubts: Doubts,
}

impl Notes {
    /// Gives `table` the schema and the doubts that these notes on it stand for.
    pub fn add_to(self, table: &mut Description) {
        (*table.schema, *table.doubts) = (self.schema, self.doubts);
        table.schema.is_declared = self.has_all_strings && self.strings.is_empty();
        for key in table
            .keys
            .iter()
            .filter(|it| self.key_types.contains(&it.name))
        {
            let sampled = Some(match key.key_type {
                KeyType::Text => ColumnType::Text,
                KeyType::Number => ColumnType::Double,
                KeyType::Timestamp => ColumnType::Timestamp,
            });
            let pin = Evidence {
                sampled,
                ..Evidence::default()
            }
            .resolve(table.path(&key.name));
            table.schema.pins.extend(pin);
        }
    }
}
