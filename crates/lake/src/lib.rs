//! Iceberg tables that sorts are committed to. Workers do not link this crate.
//!
//! A [`Lake`] adds to one table the input files that it has not yet *taken*. Those are pinned as a *batch*,
//! which an ordinary job sorts into a folder under the table's. One commit then adds a snapshot of that
//! job's files, and names a new list of taken files. So the rows and the list change together or not at all.

mod addition;
mod ages;
mod append;
mod avro;
mod backfill;
mod batch;
mod cancel;
mod catalog;
mod checksums;
mod commits;
mod compact;
mod data_file;
mod delete;
mod duplicates;
mod expire;
mod feed;
mod file_size;
mod folders;
mod layout;
mod manifest;
mod mark;
mod name_mapping;
mod objects;
mod patience;
mod readable;
mod register;
mod retype;
mod rewrite;
mod runs;
mod schema;
mod selection;
mod session;
mod settings;
mod snapshot;
mod source;
mod splicing;
mod status;
mod taken;

pub use append::Appending;
pub use cancel::Withdrawal;
pub use catalog::{Address, Authorization, RestAddress, without_user};
pub use compact::Compaction;
pub use expire::{Expired, Expiry, Kept};
pub use feed::Inheriting;
pub use register::Registered;
pub use rewrite::{Rewriting, rewriting_command};
pub use session::{Changed, Planned};
use skysort_engine::{Client, Error, ErrorKind, Location, Result, SortOptions};
pub use status::{Extent, PartitionStatus, TableColumn, TableStatus};

use crate::catalog::{Catalog, Version};
use crate::objects::Objects;
use crate::session::Session;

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
        let lake = Self { client, catalog };
        if let Address::Rest(RestAddress {
            location: Some(location),
            ..
        }) = address
        {
            client.interruptible(lake.check_vacant(location)).await?;
        }
        Ok(lake)
    }

    /// Fails if the catalog lacks the table, and `location` has another one's metadata.
    async fn check_vacant(&self, location: &Location) -> Result<()> {
        let is_new =
            async || Result::<_>::Ok(self.catalog.load().await?.is_none_or(|it| it.url.is_none()));
        if !is_new().await? {
            return Ok(());
        }
        let store = self.client.stores(location).await?.open(location);
        let found = store.objects(objects::METADATA).await?;
        // A rival may have created the table meanwhile.
        match found.iter().find(|it| it.bytes > 0) {
            Some(file) if is_new().await? => Err(ErrorKind::Output.error(format!(
                "--location has a table already, as {} shows, and a second one would lack its rows. To move a folder's \
                 table into the catalog, run `skysort register`. Otherwise choose an empty or new folder",
                store.url(&file.path)
            ))),
            _ => Ok(()),
        }
    }

    /// The store that this `version` of the table is in.
    async fn objects(&self, version: &Version) -> Result<Objects> {
        match &self.catalog {
            Catalog::Folder(folder) => Ok(folder.objects.clone()),
            Catalog::Rest(_) => {
                let location = objects::locate(version.metadata.location())?;
                let objects = Objects::around(self.client, &location).await?;
                check_alone(&objects, version).await.map(|()| objects)
            }
        }
    }

    async fn existing(&self) -> Result<Version> {
        let version = self.catalog.load().await?.filter(|it| it.url.is_some());
        version.ok_or_else(|| ErrorKind::Input.error("there is no such table"))
    }

    /// The version of an existing table on which to build, or if this `is_preview`, to look at.
    async fn current(&self, is_preview: bool) -> Result<Version> {
        match self.existing().await? {
            version if is_preview => Ok(version),
            _ => self.catalog.load_to_write().await,
        }
    }

    async fn begin_on_existing(
        &self,
        options: SortOptions,
        is_preview: bool,
    ) -> Result<Session<'_>> {
        Session::begin(self, self.current(is_preview).await?, options).await
    }
}

/// Fails if a catalog has made the empty table of this `version` in the folder of a table that has no catalog.
async fn check_alone(objects: &Objects, version: &Version) -> Result<()> {
    let table = &version.metadata;
    let is_new = layout::is_blank(table) && !table.properties().contains_key(catalog::MOVED);
    match &version.url {
        Some(url) if is_new && catalog::is_table(&objects.folder(table.location())?).await? => {
            Err(ErrorKind::Output.error(format!(
                "the catalog has put its new, empty table in {}, which has a table already. Drop the new one from the \
                 catalog, without purging it, and delete {url}. Then move the folder's table there with `skysort register`",
                table.location()
            )))
        }
        _ => Ok(()),
    }
}

/// The error of a table whose metadata does not allow what is asked of it.
fn unfit(cause: impl std::fmt::Display) -> Error {
    ErrorKind::Output.error(format!("the table cannot take this change: {cause}"))
}
