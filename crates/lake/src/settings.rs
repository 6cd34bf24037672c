//! The properties by which a table tells its writers where to put files, and what to say of them.

use iceberg::spec::TableMetadata;

use crate::objects::{METADATA, join};

pub const DATA: &str = "data/";
/// The properties that name other folders for data and for manifests.
pub const FOLDER_PROPERTIES: [&str; 2] = ["write.data.path", "write.metadata.path"];

/// How much a manifest may say of a column.
#[derive(Clone, Copy, PartialEq)]
pub enum Metrics {
    None,
    Counts,
    /// Its bounds too, with text and bytes up to this length.
    Bounds(usize),
    /// Only bounds that are values of it, since readers answer `min` and `max` with them.
    Full,
}

/// The URL of the folder for new files of data.
pub fn data_folder(table: &TableMetadata) -> String {
    folder(table, FOLDER_PROPERTIES[0], DATA)
}

/// That for new manifests.
pub fn metadata_folder(table: &TableMetadata) -> String {
    folder(table, FOLDER_PROPERTIES[1], METADATA)
}

/// The URLs of both folders in a table that has no properties for them.
pub fn usual_folders(table: &TableMetadata) -> [String; 2] {
    [DATA, METADATA].map(|it| join(table.location(), it))
}

fn folder(table: &TableMetadata, property: &str, usual: &str) -> String {
    (table.properties().get(property).cloned()).unwrap_or_else(|| join(table.location(), usual))
}

/// Those of the column with this `id`.
pub fn metrics(table: &TableMetadata, id: i32) -> Metrics {
    let name = table
        .current_schema()
        .name_by_field_id(id)
        .unwrap_or_default();
    let mode = |of: &str| {
        table
            .properties()
            .get(&format!("write.metadata.metrics.{of}"))
    };
    let mode = mode(&format!("column.{name}")).or_else(|| mode("default"));
    match &*mode.map_or(String::new(), |it| it.trim().to_lowercase()) {
        "none" => Metrics::None,
        "counts" => Metrics::Counts,
        "full" => Metrics::Full,
        other => {
            let length = other.trim_start_matches("truncate(").trim_end_matches(')');
            Metrics::Bounds(length.parse().unwrap_or(usize::MAX))
        }
    }
}
