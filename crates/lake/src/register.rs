//! `register`: moving a table from a folder into a catalog.
//!
//! A table with two homes would fork. So the folder first gets a last version, which says where the table has gone and
//! which no command builds on, and the catalog is then given that very version.
//!
//! The folder is opened again only if no request to register it can be served any more. So a command that finds it closed
//! stores another version before it asks, and the command that closed it then knows that it is not alone.

use iceberg::spec::TableMetadata;
use serde::Serialize;
use skysort_engine::{Error, ErrorKind, Result};
use uuid::Uuid;

use crate::catalog::{Catalog, MOVED, Rest, RestAddress, Version};
use crate::objects::Objects;
use crate::patience::Patience;
use crate::{Lake, unfit};

/// The property with the id of the command that has closed the folder, while no other has asked the catalog.
const MOVER: &str = "skysort.moved-by";

/// A table that a catalog has.
#[derive(Clone, Debug, Serialize)]
pub struct Registered {
    /// Where it lies.
    pub location: String,
    /// The file that has its current metadata.
    pub metadata: Option<String>,
    /// Whether an earlier command had moved it.
    pub already: bool,
}

impl Lake<'_> {
    /// Moves the table of a folder to the name at `address`. No file moves.
    pub async fn register(mut self, address: &RestAddress) -> Result<Registered> {
        let Catalog::Folder(folder) = &mut self.catalog else {
            return Err(ErrorKind::Usage.error("only a table in a folder can be registered"));
        };
        folder.opens_moved = true;
        let (location, objects) = (folder.url(), folder.objects.clone());
        self.client
            .interruptible(Box::pin(self.move_to(address, &location, &objects)))
            .await
    }

    async fn move_to(
        &self,
        address: &RestAddress,
        location: &str,
        objects: &Objects,
    ) -> Result<Registered> {
        let rest = Rest::connect(self.client.settings(), address).await?;
        let (home, own_id) = (rest.home(), Uuid::new_v4().to_string());
        let judge = async |Version { metadata, url }, already| {
            // Other writers spell a location in other ways.
            let is_here =
                (objects.folder(metadata.location())).is_ok_and(|it| it.url("") == location);
            if is_here && property(&metadata, MOVED).is_some() {
                return Ok(Registered {
                    location: metadata.location().to_owned(),
                    metadata: url,
                    already,
                });
            }
            // While another table has the name, the catalog refuses every request for it.
            if !is_here && let Ok(version) = self.current(false).await {
                self.reopen(version, |it| property(it, MOVED) == Some(&home))
                    .await?;
            }
            Err(ErrorKind::Output.error(format!(
                "the catalog has a table {} already, at {}; choose another name",
                address.name,
                metadata.location()
            )))
        };
        if let Some(found) = rest.load().await? {
            return judge(found, true).await;
        }
        self.check_unchanged().await?;
        let last = self.close(&home, &own_id).await?;
        let mut patience = Patience::new(self.client.settings().patience);
        let mut are_all_answered = true;
        loop {
            // A request that has been sent again can meet its own work, so only a load tells.
            let answer = rest.register(&last).await;
            if let Some(found) = rest.load().await? {
                return judge(found, false).await;
            }
            let Err(error) = answer else {
                return Err(ErrorKind::Outage
                    .error("the catalog has taken the table, and does not show it yet"));
            };
            if error.kind() != ErrorKind::Outage {
                let is_alone = |it: &_| are_all_answered && property(it, MOVER) == Some(&own_id);
                let version = self.reopen(last, is_alone).await?;
                return Err(match property(&version.metadata, MOVED) {
                    Some(_) => error
                        .kind()
                        .error(format!("{error}. {STAYS_CLOSED}. {WAY_TO_OPEN}")),
                    None => error,
                });
            }
            are_all_answered = false;
            patience.after(error).await?;
        }
    }

    /// Fails if the folder is closed, and a catalog has since committed to the table.
    async fn check_unchanged(&self) -> Result<()> {
        let version = self.existing().await?;
        if let Catalog::Folder(folder) = &self.catalog
            && let Some(home) = property(&version.metadata, MOVED)
            && let Some(stray) = folder.stray(&version).await?
        {
            return Err(ErrorKind::Output.error(format!(
                "the table has moved to {home}, and has had commits there, as {stray} shows. Its folder lacks those, so \
                 register that catalog's last metadata file with the catalog's own tools"
            )));
        }
        Ok(())
    }

    /// Closes the folder for `home`, as the command with `own_id`, or else notes that a second command is at work.
    async fn close(&self, home: &str, own_id: &str) -> Result<Version> {
        let close = async |version: &Version| {
            let (table, next) = (&version.metadata, version.change());
            let next = match (property(table, MOVED), property(table, MOVER)) {
                (None, _) => {
                    let marks = [(MOVED, home), (MOVER, own_id)];
                    next.set_properties(marks.map(|it| (it.0.into(), it.1.into())).into())
                }
                (Some(other), _) if other != home => return Err(moved(table, other)),
                (_, Some(mover)) if mover != own_id => next.remove_properties(&[MOVER.into()]),
                _ => return Ok(None),
            };
            next.map(Some).map_err(unfit)
        };
        let patience = self.client.settings().patience;
        (self
            .catalog
            .amend(self.current(false).await?, patience, close))
        .await
    }

    /// Opens the folder again, from this `version` on, for as long as that `is_safe`.
    async fn reopen(
        &self,
        version: Version,
        is_safe: impl Fn(&TableMetadata) -> bool,
    ) -> Result<Version> {
        let reopen = async |version: &Version| {
            let open = || {
                version
                    .change()
                    .remove_properties(&[MOVED, MOVER].map(String::from))
            };
            (is_safe(&version.metadata).then(open).transpose()).map_err(unfit)
        };
        let patience = self.client.settings().patience;
        (self
            .catalog
            .amend(self.catalog.reload(&version).await?, patience, reopen))
        .await
    }
}

const STAYS_CLOSED: &str = "The folder stays closed, since an earlier request may yet be served. Run `skysort register` \
    again once the catalog can take the table";
const WAY_TO_OPEN: &str = "If no catalog has it or ever will, delete the versions in metadata/ that have the property \
    skysort.moved-to, and put the number of the last one that is left in version-hint.text";

fn property<'a>(table: &'a TableMetadata, name: &str) -> Option<&'a String> {
    table.properties().get(name)
}

fn moved(table: &TableMetadata, home: &str) -> Error {
    ErrorKind::Output.error(format!(
        "the table at {} has moved to {home}. {WAY_TO_OPEN}",
        table.location()
    ))
}
