//! The files of a table's current snapshot, as the input of a sort.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{TableMetadata, Transform};
use skysort_core::input::{Roster, StoredRoster};
use skysort_engine::job::RECORDS;
use skysort_engine::spec::{Filter, Format, JobSpec, SourceFormat};
use skysort_engine::store::READS_AT_ONCE;
use skysort_engine::{Client, Error, ErrorKind, Location, Result};

use crate::catalog::is_table;
use crate::manifest::Entry;
use crate::objects::{Objects, join};
use crate::snapshot::{self, Listed};
use crate::{Lake, schema};

impl Lake<'_> {
    /// Whether `location`, an INPUT of `spec`, is the folder of a table that needs no catalog.
    pub async fn is_at(client: &Client, location: &Location, spec: &JobSpec) -> Result<bool> {
        client
            .interruptible(async {
                client.check(spec).await?;
                is_table(&client.stores(location).await?.open(location)).await
            })
            .await
    }

    /// Makes the table's current snapshot the input of `spec`. Unless this `is_preview`, the list of its files
    /// is stored in the spec's OUTPUT, so that any driver reads the same snapshot.
    pub async fn feed(&self, spec: &mut JobSpec, is_preview: bool) -> Result<()> {
        let feed = async {
            if spec.source.inputs.len() > 1 || spec.source.filter != Filter::default() {
                return Err(ErrorKind::Usage.error(
                    "an Iceberg table is sorted whole and alone, with no other INPUT, --include or --exclude",
                ));
            }
            let version = self.existing().await?;
            let (objects, table) = (self.objects(&version).await?, version.metadata);
            let contents = snapshot::contents(&objects, &table).await?;
            let files = Vec::from_iter(snapshot::entries(&contents).filter(|it| it.is_data));
            let roster = roster(&objects, &table, &contents, files).await?;
            if roster.files.is_empty() {
                return Err(ErrorKind::Input
                    .error(format!("the table at {} has no rows", table.location())));
            }
            read_by_id(spec, &objects, &table)?;
            let (name, bytes) = StoredRoster::encode(&roster);
            let output = self.client.check(spec).await?.sink.output;
            let url = join(&output, &format!("{RECORDS}{name}"));
            if !is_preview {
                self.client
                    .job(&objects.locate(&output)?)
                    .check_folder()
                    .await?;
                objects.create(&url, bytes).await?;
            }
            spec.source.filter.roster = Some(Box::new(StoredRoster {
                url,
                known: Some(Arc::new(roster)),
            }));
            Ok(())
        };
        self.client.interruptible(feed).await
    }
}

/// Says in `spec` that its input is files of `table`.
pub fn read_by_id(spec: &mut JobSpec, objects: &Objects, table: &TableMetadata) -> Result<()> {
    spec.source.inputs = vec![objects.folder(table.location())?.url("")];
    spec.source.format = Some(SourceFormat::Table(Format::Parquet));
    spec.transform.no_folder_columns = true;
    spec.sink.target = Some(schema::target(table, true)?.into());
    Ok(())
}

/// Pins some data `files` of the table that has these `contents`, the oldest first.
pub async fn roster(
    objects: &Objects,
    table: &TableMetadata,
    contents: &[Listed],
    mut files: Vec<&Entry>,
) -> Result<Roster> {
    check_no_deletes(contents, &files)?;
    files.sort_by_key(|it| (it.sequence_number, &it.path));
    let mut urls = Vec::new();
    for &file in &files {
        check_readable(objects, table, file).await?;
        urls.push(objects.locate(&file.path)?.to_string());
    }
    let list = async |folder: String| {
        let found = objects.folder(&folder)?.list("").await?.into_iter();
        Ok::<_, Error>(Vec::from_iter(
            found.map(|file| (format!("{folder}{}", file.path), file)),
        ))
    };
    let folders = BTreeSet::from_iter(
        urls.iter()
            .map(|url| url.trim_end_matches(|it| it != '/').to_owned()),
    );
    let listings = stream::iter(folders)
        .map(list)
        .buffer_unordered(READS_AT_ONCE);
    let found = HashMap::<_, _>::from_iter(listings.try_concat().await?);
    let pin = |(url, entry): (&String, &Entry)| {
        let file = found.get(url).filter(|it| it.bytes == entry.bytes);
        let missing = || format!("the table lists {url}, which is missing or has another size");
        let files = vec![
            file.ok_or_else(|| ErrorKind::Input.error(missing()))?
                .clone(),
        ];
        Ok(Roster {
            folder: url[..url.len() - files[0].path.len()].to_owned(),
            files,
            ..Roster::default()
        })
    };
    Ok(Roster::join(
        urls.iter().zip(files).map(pin).collect::<Result<_>>()?,
    )?)
}

/// Fails if a delete file among the `contents` may apply to one of these `files`.
pub fn check_no_deletes(contents: &[Listed], files: &[&Entry]) -> Result<()> {
    let mut oldest = HashMap::new();
    for file in files {
        let number = oldest.entry(file.partition()).or_insert(i64::MAX);
        *number = file.sequence_number.min(*number);
    }
    let oldest_of_all = oldest.values().min();
    let paths = BTreeSet::from_iter(files.iter().map(|it| it.path.as_bytes()));
    let may_apply = |delete: &&Entry| match &delete.deletes_within {
        // Some readers go by these paths alone.
        Some([least, greatest]) if least == greatest => paths.contains(&least[..]),
        _ => {
            let oldest = match delete.values.iter().all(|it| it.is_none()) {
                true => oldest_of_all,
                false => oldest.get(&delete.partition()),
            };
            // Deletes by equality spare the rows of their own snapshot.
            let newest = delete.sequence_number - i64::from(delete.is_by_equality);
            oldest.is_some_and(|&it| it <= newest)
        }
    };
    match snapshot::entries(contents).filter(|it| !it.is_data).find(may_apply) {
        Some(delete) => Err(ErrorKind::Input.error(format!(
            "the table has the delete file {}, and delete files are not supported. Have another engine \
             apply and remove them, as Spark does by rewrite_data_files and then \
             rewrite_position_delete_files, each with the option rewrite-all",
            delete.path
        ))),
        None => Ok(()),
    }
}

async fn check_readable(objects: &Objects, table: &TableMetadata, file: &Entry) -> Result<()> {
    let url = &file.path;
    let refuse = |what| Err(ErrorKind::Input.error(format!("the table's file {url} {what}")));
    if file.format != "parquet" {
        return refuse(format!("is {}, and only Parquet is supported", file.format));
    }
    let fields = table
        .partition_spec_by_id(file.spec_id)
        .into_iter()
        .flat_map(|it| it.fields());
    for (field, value) in fields.zip(file.values.iter()) {
        let id = field.source_id;
        if field.transform != Transform::Identity
            || value.is_none()
            || file.columns.contains(&id.into())
        {
            continue;
        }
        let statistics = objects.statistics(url, file.bytes).await?;
        if statistics.leaves.iter().all(|it| it.id != id) {
            return refuse(format!(
                "has `{}` only as its partition or without a field id, which is not supported",
                field.name
            ));
        }
    }
    Ok(())
}
