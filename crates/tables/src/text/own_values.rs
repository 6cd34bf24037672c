//! Judging the rows' own values in a column whose type is only meant for its folders: that of an Iceberg table, or of
//! the Parquet files beside the text.
//!
//! A given type takes any spelling. Nobody has said that `007` is a number here, so a row's own value must show the
//! type by itself, or be spelt as its folder is.

use skysort_core::table::key::Timestamp;
use skysort_core::table::{ColumnType, Format, GivenType, Table, is_same_name};
use skysort_core::word;

use super::editor::Place;
use super::fault::excerpt;
use crate::folders::Values;
use crate::parquet::has_local_times;
use crate::transform::Written;
use crate::types::{Type, Types, given};

/// One such column of one file.
pub struct OwnValues {
    given: GivenType,
    place: Place,
    /// The value of the file's folder.
    folder: Vec<u8>,
    /// Whether the table has no room for the offset of a time.
    is_local: bool,
}

impl OwnValues {
    /// Those that the file of `table` at `path` may have, which has this `own` table.
    pub fn of_file(table: &Table, own: &Table, path: &str) -> Result<Vec<Self>, String> {
        let is_judged = |GivenType { name, column_type }: &&GivenType| {
            let has_it = |names: &[String]| names.iter().any(|it| is_same_name(it, name));
            *column_type != ColumnType::Text
                && (table.has_implied_type(name)
                    || table.target.iter().any(|it| has_it(&it.typed_folders)))
                && (table.format == Format::Jsonl || own.dialect.iter().any(|it| has_it(&it.names)))
        };
        let of_column = |given: &GivenType| {
            let values = Values::in_path(path).map_err(|it| it.to_string())?;
            let values = values.with_nulls(&table.folders);
            Ok(Self {
                place: Place::new(&table.as_read(), &given.name),
                folder: values.get(&given.name).unwrap_or_default().into(),
                is_local: table
                    .target
                    .iter()
                    .any(|it| has_local_times(it, &given.name) == Some(true)),
                given: given.clone(),
            })
        };
        table
            .types
            .iter()
            .filter(is_judged)
            .map(of_column)
            .collect()
    }

    /// Fails if the value in `record` would lose its spelling.
    pub fn check(&self, table: &Table, record: &[u8]) -> Result<(), String> {
        let GivenType { name, column_type } = &self.given;
        self.place.read(table, self.place.find(table, record)?, |written| {
            let text = written.text().trim_ascii();
            let shown = match written {
                Written::Null | Written::Nested => return Ok(()),
                _ if self.is_like_folder(text) => return Ok(()),
                Written::Bare(_) => Types::OF_COLUMN.fitting_literal(text),
                Written::Field(_) | Written::String(_) => Types::OF_COLUMN.fitting(text),
            };
            // The conversion names a value that does not fit at all.
            if self.is_among(shown) && !self.would_shift(text) || given::fitting(*column_type, text, false) == Types::NONE {
                return Ok(());
            }
            // Beside Parquet that has the column, no type can be given.
let how = match table.has_implied_type(name) { true => "convert the text by itself first, with", false => "pass" };
Err(format!(
                "`{name}` is {}, which the column's type would not keep as it is written. To take it by its \
                 value, {how} --type {}",
                excerpt(text),
                word!("{name}={column_type}")
            ))
        })
    }

    fn is_among(&self, shown: Types) -> bool {
        match self.given.column_type {
            ColumnType::Int64 | ColumnType::Decimal { .. } => {
                shown.has(Type::Decimal) || shown.has(Type::Double)
            }
            other => shown & given::types(other) != Types::NONE,
        }
    }

    fn would_shift(&self, text: &[u8]) -> bool {
        self.is_local
            && Timestamp::parse(text).is_some_and(|it| it.offset_seconds.unwrap_or(0) != 0)
    }

    /// Rows may spill over from `month=02/` or `doy=002/` into the folder beside it.
    fn is_like_folder(&self, text: &[u8]) -> bool {
        let is_padded = text.len() == 2 || self.folder.starts_with(b"0");
        let are_digits = text.iter().chain(&self.folder).all(u8::is_ascii_digit);
        text.is_empty()
            || text == self.folder
            || is_padded && are_digits && text.len() == self.folder.len()
    }
}
