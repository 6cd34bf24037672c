//! Finding a table's current metadata, and replacing it unless another writer has.

mod folder;
mod hadoop;
mod rest;

use std::time::Duration;

use iceberg::TableUpdate;
use iceberg::spec::{
    FormatVersion, Operation, Snapshot, Summary, TableMetadata, TableMetadataBuildResult,
    TableMetadataBuilder,
};
use serde_json::Value;
use skysort_engine::{Client, ErrorKind, Location, Result};
use uuid::Uuid;

use self::folder::Folder;
pub use self::folder::{MOVED, is_table};
pub use self::rest::{Authorization, Rest, RestAddress, without_user};
use crate::objects::{Objects, damaged};
use crate::patience::Patience;
use crate::{readable, unfit};

/// Where a table is.
#[derive(Clone)]
pub enum Address {
    /// In this folder, with no catalog.
    Folder(Location),
    /// In a REST catalog.
    Rest(RestAddress),
}

impl Address {
    /// Its folder, if it has no catalog.
    pub fn folder(&self) -> Option<&Location> {
        match self {
            Self::Folder(location) => Some(location),
            Self::Rest(_) => None,
        }
    }
}

pub enum Catalog {
    Folder(Folder),
    Rest(Box<Rest>),
}

/// One version of a table.
#[derive(Clone)]
pub struct Version {
    pub metadata: TableMetadata,
    /// The file that holds it. A table that has yet to be created has none.
    pub url: Option<String>,
}

impl Version {
    /// The version that the file at `url` has as `json`, if this program can write to such a table.
    fn parse(url: String, mut json: Value) -> Result<Self> {
        let refuse = |what| Err(ErrorKind::Output.error(format!("the table of {url} {what}")));
        match json["format-version"].as_u64() {
            Some(format) if format != FormatVersion::V2 as u64 => {
                return refuse(format!(
                    "has Iceberg's format {format}, and only format 2 is supported"
                ));
            }
            _ if json["properties"]["encryption.key-id"].is_string() => {
                return refuse("uses Iceberg's encryption, which is not supported".to_owned());
            }
            _ => {}
        }
        let schemas = json["schemas"].as_array().into_iter().flatten();
        let mut current = schemas.filter(|it| it["schema-id"] == json["current-schema-id"]);
        if let Some(name) = current.find_map(field_with_default) {
            return refuse(format!(
                "gives older rows a default for `{name}`, which only Iceberg's format 3 allows. Have another engine \
                 copy that column to one with no default, and drop it"
            ));
        }
        // Some writers leave out a snapshot's operation. Other readers then assume the one that promises least.
        let snapshots = json.get_mut("snapshots").and_then(Value::as_array_mut);
        for snapshot in snapshots.into_iter().flatten() {
            if let Some(Value::Object(summary)) = snapshot.get_mut("summary") {
                summary.entry("operation").or_insert("overwrite".into());
            }
        }
        let metadata = serde_json::from_value(json).map_err(|error| damaged(&url, error))?;
        Ok(Self {
            metadata,
            url: Some(url),
        })
    }

    /// The table's UUID, unless it has yet to be created.
    pub fn uuid(&self) -> Option<Uuid> {
        self.url.as_ref().map(|_| self.metadata.uuid())
    }

    /// Begins the next version.
    pub fn change(&self) -> TableMetadataBuilder {
        self.metadata.clone().into_builder(self.url.clone())
    }

    /// What the `next` version comes to so far. Only a snapshot keeps the library from dating it by this
    /// machine's clock, which may be behind another writer's, so it gets one that is on no branch.
    pub fn rehearse(&self, next: &TableMetadataBuilder) -> iceberg::Result<TableMetadata> {
        let date = Snapshot::builder()
            .with_snapshot_id(crate::snapshot::new_id())
            .with_sequence_number(self.metadata.last_sequence_number())
            .with_timestamp_ms(self.metadata.last_updated_ms())
            .with_manifest_list("")
            .with_summary(Summary {
                operation: Operation::Append,
                additional_properties: [].into(),
            });
        Ok(next.clone().add_snapshot(date.build())?.build()?.metadata)
    }
}

impl Catalog {
    pub async fn connect(client: &Client, address: &Address) -> Result<Self> {
        Ok(match address {
            Address::Folder(location) => Self::Folder(Folder::new(
                &Objects::around(client, location).await?,
                location,
                client.settings().patience,
            )?),
            Address::Rest(address) => {
                Self::Rest(Box::new(Rest::connect(client.settings(), address).await?))
            }
        })
    }

    /// The current version. If there is no table, it is one with no columns that is stored nowhere, or
    /// nothing if only its creation would tell where it lies.
    pub async fn load(&self) -> Result<Option<Version>> {
        match self {
            Self::Folder(folder) => folder.load().await.map(Some),
            Self::Rest(rest) => rest.load().await,
        }
    }

    /// The version on which the next commit is to build.
    pub async fn load_to_write(&self) -> Result<Version> {
        match self {
            Self::Folder(folder) => folder.load_and_hint().await,
            Self::Rest(rest) => rest.load_or_create().await,
        }
    }

    /// The same, once the table of this `earlier` version has been loaded so.
    pub async fn reload(&self, earlier: &Version) -> Result<Version> {
        let version = match self {
            Self::Folder(folder) => Some(folder.load_and_hint().await?),
            Self::Rest(rest) => rest.load().await?,
        };
        let follows = |Version { metadata, .. }: &Version| {
            metadata.location() == earlier.metadata.location()
                && metadata.last_sequence_number() >= earlier.metadata.last_sequence_number()
                && (earlier.url.is_none() || metadata.uuid() == earlier.metadata.uuid())
        };
        let moved = "the table has been dropped, moved or replaced while this command ran";
        version
            .filter(follows)
            .ok_or_else(|| ErrorKind::Output.error(moved))
    }

    /// Offers the `change` that each version from `base` on needs, and gives the first that needs none. It does not matter
    /// whose offer has won.
    pub async fn amend(
        &self,
        mut base: Version,
        patience: Duration,
        change: impl AsyncFn(&Version) -> Result<Option<TableMetadataBuilder>>,
    ) -> Result<Version> {
        let (mut patience, mut failure) = (Patience::new(patience), None);
        while let Some(next) = change(&base).await? {
            if let Some(failure) = failure.take() {
                judge_offer(failure, &mut patience).await?;
                base = self.reload(&base).await?;
                continue;
            }
            let offered = self.offer(&base, next.build().map_err(unfit)?).await;
            let version = self.reload(&base).await?;
            failure = Some((offered, version.url != base.url));
            base = version;
        }
        Ok(base)
    }

    /// Makes `next` the current version, if `base` still is. Only a later load can tell whether it did,
    /// since a reply can be lost, and a request that is sent again then meets its own work.
    pub async fn offer(&self, base: &Version, next: TableMetadataBuildResult) -> Result<()> {
        readable::check(&base.metadata, &next.metadata)?;
        match self {
            Self::Folder(folder) => folder.offer(base, next).await,
            Self::Rest(rest) => {
                rest.offer(&base.metadata, updates(&base.metadata, next))
                    .await
            }
        }
    }
}

/// The updates that make the `next` version of `base`. The library names a schema, a spec or an order as the one last added
/// even if the table had it before. Iceberg's Java library adds nothing then, and knows it only by its id.
fn updates(base: &TableMetadata, next: TableMetadataBuildResult) -> Vec<TableUpdate> {
    let (table, mut updates) = (next.metadata, next.changes);
    for update in &mut updates {
        match update {
            TableUpdate::SetCurrentSchema { schema_id }
                if base.schema_by_id(table.current_schema_id()).is_some() =>
            {
                *schema_id = table.current_schema_id();
            }
            TableUpdate::SetDefaultSpec { spec_id }
                if (base.partition_spec_by_id(table.default_partition_spec_id())).is_some() =>
            {
                *spec_id = table.default_partition_spec_id();
            }
            TableUpdate::SetDefaultSortOrder { sort_order_id }
                if (base.sort_order_by_id(table.default_sort_order_id())).is_some() =>
            {
                *sort_order_id = table.default_sort_order_id();
            }
            _ => {}
        }
    }
    updates
}

/// Waits for the next try, after an offer that was answered so and has not won, and since which the table `has_moved` or
/// not. Fails if there is to be none. The next try must load the table again, since any commit in the pause would spoil it.
pub async fn judge_offer(
    (offered, has_moved): (Result<()>, bool),
    patience: &mut Patience,
) -> Result<()> {
    // An offer that is still on its way can only win if no later one has.
    let error = offered
        .err()
        .unwrap_or_else(|| ErrorKind::Outage.error("other writers kept changing the table"));
    if has_moved {
        patience.see_progress();
    } else if error.kind() != ErrorKind::Outage {
        return Err(error);
    }
    patience.after(error).await
}

/// The name of a field that has a default for older rows, anywhere in this `part` of a schema.
fn field_with_default(part: &Value) -> Option<&str> {
    match part {
        Value::Object(_) if !part["initial-default"].is_null() => part["name"].as_str(),
        Value::Object(inner) => inner.values().find_map(field_with_default),
        Value::Array(inner) => inner.iter().find_map(field_with_default),
        _ => None,
    }
}

/// A table at `location` that has no columns, and is stored nowhere.
fn blank(location: &str) -> Result<Version> {
    use iceberg::spec::{PartitionSpec, Schema, SortOrder};
    let build = || {
        let (spec, order) = (
            PartitionSpec::unpartition_spec(),
            SortOrder::unsorted_order(),
        );
        let (schema, location) = (Schema::builder().build()?, location.to_owned());
        TableMetadataBuilder::new(schema, spec, order, location, FormatVersion::V2, [].into())?
            .build()
    };
    let metadata = build().map_err(unfit)?.metadata;
    Ok(Version {
        metadata,
        url: None,
    })
}
