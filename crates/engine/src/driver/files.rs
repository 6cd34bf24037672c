//! `files`: where a committed result's records lie, for other programs to read.

use serde::Serialize;
use skysort_core::dataset::Dataset;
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
        choose: impl FnOnce(&Dataset) -> Result<KeyBounds>,
    ) -> Result<ResultFiles> {
        self.interruptible(async {
            let folder = self.access(output, &[]).await?.output();
            let (_, dataset) = folder.within(choose).await?;
            self.files_of(&dataset)
        })
        .await
    }

    /// The files of `dataset`.
    pub fn files_of(&self, dataset: &Dataset) -> Result<ResultFiles> {
        let table = dataset.form.table();
        Ok(ResultFiles {
            partitions: (table.map(|it| levels(it, dataset)).transpose()?).unwrap_or_default(),
            files: dataset.files().map(|it| dataset.url(it)).collect(),
            format: table.map(|it| it.output),
            s3: self.environment.s3_address(),
        })
    }
}

fn levels(table: &Table, dataset: &Dataset) -> Result<Vec<FolderLevel>> {
    let columns = skysort_tables::key_columns(table, dataset.profile.as_ref())
        .map_err(|error| ErrorKind::Damaged.error(error))?;
    let levels = table
        .partitions
        .iter()
        .zip(&table.keys)
        .map(|(level, key)| {
            let column = columns
                .iter()
                .chain(&dataset.columns)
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
