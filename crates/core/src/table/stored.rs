//! How a [`Table`] is stored: what describes its result, apart from how its input was read.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::{
    Column, Compression, Dialect, Doubts, Edits, FolderColumn, Format, GivenType, Key, Partition,
    Parts, Schema, Table, Target,
};
use crate::formats::legacy::table::Notes;

/// What a manifest says of its table: all that it takes to read the result, to verify it, and to merge it with others.
///
/// Other programs and every later release read it, so a field may be added, with a default, and none may change. The
/// fields are those of [`Table`].
#[derive(Serialize, Deserialize)]
pub struct Description {
    format: Format,
    dialect: Option<Dialect>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_parquet: bool,
    #[serde(default, rename = "transform", skip_serializing_if = "Edits::is_empty")]
    edits: Box<Edits>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    paths: BTreeMap<String, Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unique_keys: Option<usize>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_quoted: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    skip_lines: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    folders: Vec<FolderColumn>,
    keys: Vec<Key>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    partitions: Vec<Partition>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keeps_partition_columns: bool,
    output: Format,
    compression: Compression,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    types: Vec<GivenType>,
    #[serde(default, skip_serializing_if = "Schema::is_empty")]
    schema: Box<Schema>,
    #[serde(default, skip_serializing_if = "Doubts::is_empty")]
    doubts: Box<Doubts>,
    #[serde(default)]
    order_version: u32,
}

/// The rest of a [`Table`]. It serves the job itself and `verify --input`, so it may change with any release.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Plan {
    #[serde(skip_serializing_if = "Option::is_none")]
    input_dialect: Option<Box<Dialect>>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    no_folder_columns: bool,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    parts: BTreeMap<String, Parts>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    nulls_of_parts: BTreeMap<String, Vec<String>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    columns_of_no_rows: Vec<Column>,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Box<Target>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pruning: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    notes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    leads: Vec<(u16, String)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    file_bytes: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_result: bool,
}

/// Both in one object, as tasks and job records have them, and as manifests did up to format 8.
#[derive(Serialize, Deserialize)]
pub(crate) struct Whole {
    #[serde(flatten)]
    pub description: Description,
    #[serde(flatten)]
    pub plan: Plan,
    #[serde(default, skip_serializing)]
    guesses: Option<Notes>,
}

impl Plan {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl From<Table> for Whole {
    fn from(table: Table) -> Self {
        Self {
            description: Description {
                format: table.format,
                dialect: table.dialect,
                has_parquet: table.has_parquet,
                edits: table.edits,
                paths: table.paths,
                unique_keys: table.unique_keys,
                is_quoted: table.is_quoted,
                skip_lines: table.skip_lines,
                folders: table.folders,
                keys: table.keys,
                partitions: table.partitions,
                keeps_partition_columns: table.keeps_partition_columns,
                output: table.output,
                compression: table.compression,
                types: table.types,
                schema: table.schema,
                doubts: table.doubts,
                order_version: table.order_version,
            },
            plan: Plan {
                input_dialect: table.input_dialect,
                no_folder_columns: table.no_folder_columns,
                parts: table.parts,
                nulls_of_parts: table.nulls_of_parts,
                columns_of_no_rows: table.columns_of_no_rows,
                target: table.target,
                pruning: table.pruning,
                notes: table.notes,
                leads: table.leads,
                file_bytes: table.file_bytes,
                is_result: table.is_result,
            },
            guesses: None,
        }
    }
}

impl From<Whole> for Table {
    fn from(
        Whole {
            description,
            plan,
            guesses,
        }: Whole,
    ) -> Self {
        let mut table = Self {
            format: description.format,
            dialect: description.dialect,
            has_parquet: description.has_parquet,
            edits: description.edits,
            paths: description.paths,
            unique_keys: description.unique_keys,
            is_quoted: description.is_quoted,
            skip_lines: description.skip_lines,
            folders: description.folders,
            keys: description.keys,
            partitions: description.partitions,
            keeps_partition_columns: description.keeps_partition_columns,
            output: description.output,
            compression: description.compression,
            types: description.types,
            schema: description.schema,
            doubts: description.doubts,
            order_version: description.order_version,
            input_dialect: plan.input_dialect,
            no_folder_columns: plan.no_folder_columns,
            parts: plan.parts,
            nulls_of_parts: plan.nulls_of_parts,
            columns_of_no_rows: plan.columns_of_no_rows,
            target: plan.target,
            pruning: plan.pruning,
            notes: plan.notes,
            leads: plan.leads,
            file_bytes: plan.file_bytes,
            is_result: plan.is_result,
            unsettled_partitions: Vec::new(),
        };
        if let Some(notes) = guesses {
            notes.add_to(&mut table);
        }
        table
    }
}
