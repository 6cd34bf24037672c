//! The tables in the manifests and job records of releases up to 0.9.1.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer};

use crate::table::{ColumnType, Doubts, Evidence, KeyType, Schema, Table};

#[derive(Deserialize)]
struct Stored {
    #[serde(flatten)]
    table: Table,
    guesses: Option<Notes>,
}

/// The notes of those releases that can still stop a merge. The others changed values, and are ignored.
#[derive(Deserialize)]
struct Notes {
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

/// Reads a table of any release.
pub fn read<'de, D: Deserializer<'de>>(stored: D) -> Result<Option<Cow<'static, Table>>, D::Error> {
    let Some(Stored { mut table, guesses }) = Deserialize::deserialize(stored)? else {
        return Ok(None);
    };
    if let Some(mut notes) = guesses {
        for key in table
            .keys
            .iter()
            .filter(|it| notes.key_types.contains(&it.name))
        {
            let sampled = Some(match key.key_type {
                KeyType::Text => ColumnType::Text,
                KeyType::Number => ColumnType::Double,
                KeyType::Timestamp => ColumnType::Timestamp,
            });
            let evidence = Evidence {
                sampled,
                ..Evidence::default()
            };
            notes
                .schema
                .pins
                .extend(evidence.resolve(table.path(&key.name)));
        }
        notes.schema.is_declared = notes.has_all_strings && notes.strings.is_empty();
        (*table.schema, *table.doubts) = (notes.schema, notes.doubts);
    }
    Ok(Some(Cow::Owned(table)))
}
