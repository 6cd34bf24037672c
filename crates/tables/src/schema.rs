//! Pinning a column's type, whatever the formats of the files that have it.

use skysort_core::table::{ColumnType, Evidence, Request, Source, Table, is_same_name};

use crate::{Error, Listing, parquet};

/// Pins the column that `table` calls `name`, by what the sampled files have `shown` of it, and by what `request`, its
/// target and the other kind of file in `listing` say. `table` must have its keys, in the order of `request`.
pub fn pin(
    table: &mut Table,
    request: &Request,
    listing: &Listing,
    name: &String,
    shown: Evidence,
) -> Result<(), Error> {
    let (path, beside) = (
        table.path(name),
        listing.beside.as_ref().and_then(|it| it.pin(name)),
    );
    let stored = listing.stored_type(name);
    let mut keys = table.keys.iter().zip(request.keys_or_line());
    let in_table = parquet::type_in_target(table, path)?;
    let evidence = Evidence {
        given: given_type(table, name),
        // JSON has no order of its own, so its values must show one.
        table: in_table.filter(|&it| it != ColumnType::Json),
        stored: shown.stored.or(stored),
        order: keys
            .find_map(|(key, asked)| asked.key_type.filter(|_| table.path(&key.name) == path)),
        has_twin: shown.has_twin || beside.is_some_and(|it| it.has_twin),
        ..shown
    };
    if let Some(mut pin) = evidence.resolve(path) {
        if pin.source == Source::Stored && beside.is_some_and(|it| it.source == Source::Converted) {
            pin.source = Source::Converted;
        }
        table.schema.insert(pin);
    }
    Ok(())
}

/// The type that the user gave the column which `table` calls `name`. A folder's may be spelt in another case.
pub fn given_type(table: &Table, name: &String) -> Option<ColumnType> {
    let whole = table.path(name).join(".");
    let is_folder = table.folders.iter().any(|it| it.name == whole);
    let respelt = (table.types.iter()).find(|it| is_folder && is_same_name(&it.name, &whole));
    (table.given_type(&whole))
        .or(table.given_type(name))
        .or(respelt.map(|it| it.column_type))
}

impl Listing {
    /// The type that the sampled Parquet files beside the text have for the column `name`, if they have values in it.
    pub(crate) fn stored_type(&self, name: &String) -> Option<ColumnType> {
        let beside = self.beside.as_ref()?;
        let is_of_folders = beside
            .folders
            .iter()
            .any(|it| !it.is_field && is_same_name(&it.name, name));
        let pin = beside
            .pin(name)
            .filter(|it| !matches!(it.source, Source::Sample | Source::Assumed));
        pin.filter(|_| !is_of_folders).map(|it| it.column_type)
    }
}
