//! `register`: moving a table from a folder into a catalog.
//!
//! A table with two homes would fork. So the folder first gets a last version, which says where the table has gone and
//! which no command builds on, and the catalog is then given that very version.

use iceberg::spec::TableMetadata;
use serde::Serialize;
use skysort_engine::{ErrorKind, Result};

use crate::catalog::{Catalog, MOVED, Rest, RestAddress, Version, without_user};
use crate::{Lake, unfit};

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
        let location = folder.url();
        self.client
            .interruptible(Box::pin(self.move_to(address, &location)))
            .await
    }

    async fn move_to(&self, address: &RestAddress, location: &str) -> Result<Registered> {
        let rest = Rest::connect(self.client.settings(), address).await?;
        let home = format!(
            "{} in {}",
            address.name,
            without_user(&address.url).trim_end_matches('/')
        );
        let home_of = |table: &TableMetadata| table.properties().get(MOVED).cloned();
        let found = async |already| {
            let Some(Version { metadata, url }) = rest.load().await? else {
                return Ok(None);
            };
            let is_it = metadata.location().trim_end_matches('/') == location.trim_end_matches('/');
            match is_it && home_of(&metadata).as_ref() == Some(&home) {
                true => Ok(Some(Registered {
                    location: metadata.location().to_owned(),
                    metadata: url,
                    already,
                })),
                false => Err(ErrorKind::Output.error(format!(
                    "the catalog has a table {} already, at {}; choose another name",
                    address.name,
                    metadata.location()
                ))),
            }
        };
        let patience = self.client.settings().patience;
        let reopen = async |version: &Version| {
            let is_own = home_of(&version.metadata).as_ref() == Some(&home);
            is_own
                .then(|| {
                    version
                        .change()
                        .remove_properties(&[MOVED.to_owned()])
                        .map_err(unfit)
                })
                .transpose()
        };
        let close =
            async |version: &Version| match home_of(&version.metadata) {
                Some(own) if own == home => Ok(None),
                Some(other) => Err(ErrorKind::Output
                    .error(format!("the table at {location} has moved to {other}"))),
                None => (version
                    .change()
                    .set_properties([(MOVED.to_owned(), home.clone())].into())
                    .map(Some))
                .map_err(unfit),
            };
        match found(true).await {
            Ok(Some(registered)) => return Ok(registered),
            Ok(None) => {}
            // A command that was killed may have closed the folder before another table took the name.
            Err(error)
                if error.kind() == ErrorKind::Output
                    && let Ok(version) = self.current(false).await =>
            {
                return self
                    .catalog
                    .amend(version, patience, reopen)
                    .await
                    .and(Err(error));
            }
            Err(error) => return Err(error),
        }
        let last = self
            .catalog
            .amend(self.current(false).await?, patience, close)
            .await?;
        // A request that has been sent again can meet its own work, so only a load tells.
        let refusal = match (rest.register(&last).await, found(false).await) {
            (_, Ok(Some(registered))) => return Ok(registered),
            (Err(error), Ok(None)) if error.kind() == ErrorKind::Setup => error,
            (_, Err(error)) if error.kind() == ErrorKind::Output => error,
            (Err(error), _) | (_, Err(error)) => return Err(error),
            (Ok(()), Ok(None)) => {
                return Err(ErrorKind::Outage
                    .error("the catalog has taken the table, and does not show it yet"));
            }
        };
        self.catalog
            .amend(last, patience, reopen)
            .await
            .and(Err(refusal))
    }
}
