//! Iceberg tables that sorts are committed to. Workers do not link this crate.
//!
//! A [`Lake`] adds to one table the input files that it has not yet *taken*. Those are pinned as a *batch*,
//! which an ordinary job sorts into a folder under the table's. One commit then adds a snapshot of that
//! job's files, and names a new list of taken files. So the rows and the list change together or not at all.

mod addition;
mod append;
mod avro;
mod batch;
mod catalog;
mod compact;
mod data_file;
mod feed;
mod folders;
mod layout;
mod manifest;
mod mark;
mod name_mapping;
mod objects;
mod patience;
mod readable;
mod runs;
mod schema;
mod session;
mod settings;
mod snapshot;
mod source;
mod status;
mod taken;

pub use append::Appending;
pub use catalog::{Address, Authorization, RestAddress, without_user};
pub use compact::{Compaction, is_compaction};
pub use feed::Inheriting;
pub use session::Changed;
use skysort_engine::{Client, Error, ErrorKind, Result};
pub use status::{Extent, PartitionStatus, TableColumn, TableStatus};

use crate::catalog::{Catalog, Version};
use crate::objects::Objects;

/// One table, and the client that sorts for it.
pub struct Lake<'a> {
    client: &'a Client,
    catalog: Catalog,
}

impl<'a> Lake<'a> {
    /// The table at `address`, which need not exist yet.
    pub async fn open(client: &'a Client, address: &Address) -> Result<Self> {
        let catalog = client
            .interruptible(Catalog::connect(client, address))
            .await?;
        Ok(Self { client, catalog })
    }

    /// The store that this `version` of the table is in.
    async fn objects(&self, version: &Version) -> Result<Objects> {
        match &self.catalog {
            Catalog::Folder(folder) => Ok(folder.objects.clone()),
            Catalog::Rest(_) => {
                Objects::around(self.client, &objects::locate(version.metadata.location())?).await
            }
        }
    }

    async fn existing(&self) -> Result<Version> {
        let version = self.catalog.load().await?.filter(|it| it.url.is_some());
        version.ok_or_else(|| ErrorKind::Input.error("there is no such table"))
    }
}

/// The error of a table whose metadata does not allow what is asked of it.
fn unfit(cause: impl std::fmt::Display) -> Error {
    ErrorKind::Output.error(format!("the table cannot take this change: {cause}"))
}
