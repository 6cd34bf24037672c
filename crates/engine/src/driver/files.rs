//! `files`: where a committed result's records lie, for other programs to read.

use serde::Serialize;
use skysort_core::formats::manifest::{Manifest, Overview};
use skysort_core::table::{Format, Period, Table};

use super::environment::S3Address;
use super::{Client, KeyBounds};
use crate::error::{ErrorKind, Result};
use crate::store::Location;

/// Some of the files of a result.
#[derive(Clone, Debug, Serialize)]
pub struct ResultFiles {
    /// Their paths or `s3://` URLs, in key order.
    pub files: Vec<String>,
    /// Their format, if the result is a table.
    pub format: Option<Format>,
    /// The levels of the folders that they lie in.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partitions: Vec<FolderLevel>,
    /// How they are reached, if they are in S3.
    pub s3: Option<S3Address>,
}

/// A level of the folders of a partitioned result.
#[derive(Clone, Debug, Serialize)]
pub struct FolderLevel {
    /// What its folders have before the `=`.
    pub name: String,
    /// The Arrow type of their values.
    #[serde(rename = "type")]
    pub value_type: String,
}

impl Client {
    /// The files of a result that can hold keys within the bounds that `choose` gives.
    pub async fn files(
        &self,
        output: &Location,
        choose: impl FnOnce(&Overview) -> Result<KeyBounds>,
    ) -> Result<ResultFiles> {
        self.interruptible(async {
            let folder = self.access(output, &[]).await?.output();
            let (_, manifest) = folder.within(choose).await?;
            let chosen = manifest.files.iter();
            let levels = manifest.form.table().map(|it| levels(it, &manifest));
            Ok(ResultFiles {
                partitions: levels.transpose()?.unwrap_or_default(),
                files: chosen.map(|file| folder.store.url(&file.path)).collect(),
                format: manifest.form.table().map(|table| table.output),
                s3: self.environment.s3_address(),
            })
        })
        .await
    }
}

fn levels(table: &Table, manifest: &Manifest) -> Result<Vec<FolderLevel>> {
    let columns = skysort_tables::key_columns(table, manifest.profile.as_ref())
        .map_err(|error| ErrorKind::Damaged.error(error))?;
    let levels = table
        .partitions
        .iter()
        .zip(&table.keys)
        .map(|(level, key)| {
            let column = columns
                .iter()
                .chain(&manifest.schema)
                .find(|it| it.name == key.name);
            let value_type = match (level.period, column) {
                (None, Some(column)) => &column.column_type,
                (Some(Period::Day), _) => "Date32",
                (Some(Period::Year), _) => "Int64",
                _ => "Utf8",
            };
            FolderLevel {
                name: level.name.clone(),
                value_type: value_type.to_owned(),
            }
        });
    Ok(levels.collect())
}
