//! Reading a table's current snapshot: as a dataset, or as the input of a sort.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{TableMetadata, Transform};
use skysort_core::dataset::Dataset;
use skysort_core::input::{Proof, Refusal, Roster, StoredRoster, is_part};
use skysort_engine::job::RECORDS;
use skysort_engine::result::{MANIFEST, Manifest};
use skysort_engine::spec::{Filter, Format, JobSpec, SourceFormat};
use skysort_engine::store::{END, READS_AT_ONCE, StoreError};
use skysort_engine::{Client, Error, ErrorKind, KeyBounds, Location, Result, Verification};

use crate::catalog::is_table;
use crate::manifest::Entry;
use crate::objects::{Objects, join};
use crate::runs::Scan;
use crate::{Lake, schema, snapshot};

/// A sort's manifest can take many megabytes.
const MANIFESTS_AT_ONCE: usize = 8;

impl Lake<'_> {
    /// Whether `location` is the folder of a table that needs no catalog.
    pub async fn is_at(client: &Client, location: &Location) -> Result<bool> {
        let look = async { is_table(&client.stores(location).await?.open(location)).await };
        client.interruptible(look).await
    }

    /// The files of the current snapshot that can hold keys within the bounds that `choose` gives, in the partitions
    /// that satisfy any `condition`, and those bounds. The order is the table's sort order.
    pub async fn dataset(
        &self,
        condition: Option<&str>,
        choose: impl FnOnce(&Dataset) -> Result<KeyBounds>,
    ) -> Result<(KeyBounds, Dataset)> {
        let resolve = async {
            let version = self.existing().await?;
            let (objects, table) = (self.objects(&version).await?, &version.metadata);
            let contents = snapshot::contents(&objects, table).await?;
            let scan = Scan::new(&objects, table, &contents)?;
            let mut dataset = scan.dataset(None, condition, i64::MAX)?;
            let bounds = choose(&dataset)?;
            bounds.narrow(&mut dataset);
            check_no_deletes(&dataset)?;
            scan.pin(&mut dataset).await?;
            Ok((bounds, dataset))
        };
        self.client.interruptible(resolve).await
    }

    /// Has workers read every data file of the current snapshot, and checks its size, its number of rows, and any CRC
    /// and order that are known of it.
    pub async fn verify(&self) -> Result<(Dataset, Verification)> {
        let resolve = async {
            let version = self.existing().await?;
            let (objects, table) = (self.objects(&version).await?, &version.metadata);
            let contents = snapshot::contents(&objects, table).await?;
            let scan = Scan::new(&objects, table, &contents)?;
            let mut dataset = scan.dataset(None, None, i64::MAX)?;
            scan.pin(&mut dataset).await.map(|()| dataset)
        };
        let dataset = self.client.interruptible(resolve).await?;
        let verification = Box::pin(self.client.verify_dataset(&dataset)).await?;
        Ok((dataset, verification))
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
            let scan = Scan::new(&objects, &table, &contents)?;
            let roster = scan.roster(scan.dataset(None, None, i64::MAX)?).await?;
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

impl Scan<'_> {
    /// The files of `dataset` as the input of a sort, the oldest first.
    pub async fn roster(&self, mut dataset: Dataset) -> Result<Roster> {
        check_no_deletes(&dataset)?;
        self.pin(&mut dataset).await?;
        let mut files = Vec::from_iter(dataset.files());
        files.sort_by_cached_key(|it| {
            (self.entries[&dataset.url(it)].sequence_number, &it.pin.path)
        });
        let files = Vec::from_iter(files.into_iter().map(|it| it.pin.clone()));
        Ok(Roster {
            folder: dataset.folder,
            files,
            ..Roster::default()
        })
    }

    /// Finds each file of `dataset` in the store. Fails if one is not as the table lists it, or cannot be read.
    async fn pin(&self, dataset: &mut Dataset) -> Result<()> {
        let (mut folders, mut seen) = (BTreeSet::new(), HashSet::new());
        for url in dataset.files().map(|it| dataset.url(it)) {
            if !seen.insert(url.clone()) {
                return Err(Refusal::NamedTwice(url).into());
            }
            check_readable(self.objects, self.table, self.entries[&url]).await?;
            folders.insert(url.trim_end_matches(|it| it != '/').to_owned());
        }
        let list = async |folder: String| {
            let found = self.objects.folder(&folder)?.list("").await?.into_iter();
            Ok::<_, Error>(Vec::from_iter(
                found.map(|file| (format!("{folder}{}", file.path), file)),
            ))
        };
        let listings = stream::iter(folders)
            .map(list)
            .buffer_unordered(READS_AT_ONCE);
        let mut found = HashMap::<_, _>::from_iter(listings.try_concat().await?);
        for file in dataset.runs.iter_mut().flat_map(|it| &mut it.files) {
            let url = format!("{}{}", dataset.folder, file.pin.path);
            let missing = || format!("the table lists {url}, which is missing or has another size");
            let stored = found.remove(&url).filter(|it| it.bytes == file.pin.bytes);
            let mut stored = stored.ok_or_else(|| ErrorKind::Input.error(missing()))?;
            stored.path = std::mem::take(&mut file.pin.path);
            file.pin = stored;
        }
        self.add_crcs(dataset).await
    }

    /// Gives each file of `dataset` the CRC-32 that its sort's own manifest lists. Iceberg keeps none, so the files of
    /// other writers stay without, and so do those whose manifest a cleaner has removed.
    async fn add_crcs(&self, dataset: &mut Dataset) -> Result<()> {
        let output_of = |url: String| {
            let mut folders = url.rmatch_indices('/').map(|(slash, _)| &url[..slash]);
            let output =
                folders.find(|it| !it.rsplit('/').next().is_some_and(|it| it.contains('=')))?;
            is_part(url.rsplit('/').next()?).then(|| format!("{output}/"))
        };
        let outputs =
            BTreeSet::from_iter(dataset.files().filter_map(|it| output_of(dataset.url(it))));
        let read = async |output: String| {
            let store = self.objects.folder(&output)?;
            let files = match store.fetch(MANIFEST, 0..END, Manifest::decode).await {
                Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Vec::new(),
                manifest => manifest?.files,
            };
            let crcs = (files.into_iter())
                .filter_map(|it| Some((format!("{output}{}", it.path), it.crc32?)));
            Ok::<_, Error>(Vec::from_iter(crcs))
        };
        let reads = stream::iter(outputs)
            .map(read)
            .buffer_unordered(MANIFESTS_AT_ONCE);
        let crcs = HashMap::<_, _>::from_iter(reads.try_concat().await?);
        for file in dataset.runs.iter_mut().flat_map(|it| &mut it.files) {
            file.crc32 = crcs
                .get(&format!("{}{}", dataset.folder, file.pin.path))
                .copied();
            file.pin.proof = file.crc32.map(|it| Proof::Crc32(it).into());
        }
        Ok(())
    }
}

/// Fails if a delete file may apply to any file of `dataset`.
fn check_no_deletes(dataset: &Dataset) -> Result<()> {
    refuse_deletes(dataset.files().find_map(|it| it.delete_file.as_deref()))
}

/// Fails if there is such a `delete_file`.
pub fn refuse_deletes(delete_file: Option<&str>) -> Result<()> {
    delete_file.map_or(Ok(()), |url| {
        Err(ErrorKind::Input.error(format!(
            "the table has the delete file {url}, and delete files are not supported. Have another engine \
             apply and remove them, as Spark does by rewrite_data_files and then \
             rewrite_position_delete_files, each with the option rewrite-all"
        )))
    })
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
