//! `files`: where a committed result's records lie, for other programs to read.

use serde::Serialize;
use skysort_core::formats::manifest::Overview;
use skysort_core::table::Format;

use super::environment::S3Address;
use super::{Client, KeyBounds};
use crate::error::Result;
use crate::store::Location;

/// Some of the files of a result.
#[derive(Clone, Debug, Serialize)]
pub struct ResultFiles {
    /// Their paths or `s3://` URLs, in key order.
    pub files: Vec<String>,
    /// Their format, if the result is a table.
    pub format: Option<Format>,
    /// How they are reached, if they are in S3.
    pub s3: Option<S3Address>,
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
            Ok(ResultFiles {
                files: chosen.map(|file| folder.store.url(&file.path)).collect(),
                format: manifest.form.table().map(|table| table.output),
                s3: self.environment.s3_address(),
            })
        })
        .await
    }
}
