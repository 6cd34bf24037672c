//! Reading a table's current snapshot: as a dataset, or as the input of a sort.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{TableMetadata, Transform};
use skysort_core::dataset::Dataset;
use skysort_core::deletes::{Affected, DeleteFile, Deletes};
use skysort_core::input::{InputFile, Proof, Roster, StoredRoster, is_part};
use skysort_engine::job::RECORDS;
use skysort_engine::spec::{Filter, Format, JobSpec, SourceFormat};
use skysort_engine::store::READS_AT_ONCE;
use skysort_engine::{Client, Error, ErrorKind, KeyBounds, Location, Result, Verification};

use crate::catalog::is_table;
use crate::checksums::Checksums;
use crate::manifest::Entry;
use crate::objects::{Objects, join};
use crate::runs::Scan;
use crate::selection::Selector;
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
            let selector = Selector::of_partitions(table, condition)?;
            let ids = Vec::from_iter(selector.iter().flat_map(Selector::ids));
            let contents = snapshot::contents_with(&objects, table, &ids).await?;
            let scan = Scan::new(&objects, table, &contents)?;
            let mut dataset = scan.dataset(None, i64::MAX)?;
            let bounds = choose(&dataset)?;
            bounds.narrow(&mut dataset);
            if let Some(mut selector) = selector {
                selector.keep_files(&scan, &mut dataset)?;
            }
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
            let mut dataset = scan.dataset(None, i64::MAX)?;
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
            let (roster, deletes) = scan.roster(scan.dataset(None, i64::MAX)?).await?;
            if roster.files.is_empty() {
                return Err(ErrorKind::Input
                    .error(format!("the table at {} has no rows", table.location())));
            }
            read_by_id(spec, &objects, &table, &deletes)?;
            let (name, bytes) = StoredRoster::encode(&roster);
            let output = self.client.check(spec).await?.sink.output;
            let url = join(&output, &format!("{RECORDS}{name}"));
            if !is_preview {
                self.client
                    .job(&objects.locate(&output)?)
                    .check_folder()
                    .await?;
                objects.create(&url, bytes).await?;
                if let Some((name, bytes)) = deletes.record() {
                    objects.create(&join(&output, &name), bytes).await?;
                }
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

/// Says in `spec` that its input is files of `table`, which have these `deletes`.
pub fn read_by_id(
    spec: &mut JobSpec,
    objects: &Objects,
    table: &TableMetadata,
    deletes: &Deletes,
) -> Result<()> {
    spec.source.inputs = vec![objects.folder(table.location())?.url("")];
    spec.source.format = Some(SourceFormat::Table(Format::Parquet));
    spec.transform.no_folder_columns = true;
    let mut target = schema::target(table, true)?;
    target.deletes = deletes.record().map(|(name, _)| name);
    spec.sink.target = Some(target.into());
    Ok(())
}

impl Scan<'_> {
    /// The files of `dataset` as the input of a sort, the oldest first, and their delete files.
    pub async fn roster(&self, mut dataset: Dataset) -> Result<(Roster, Deletes)> {
        self.pin(&mut dataset).await?;
        let (mut files, ranks) = (Vec::from_iter(dataset.files()), self.ranks());
        files.sort_by_cached_key(|it| ranks[&*dataset.url(it)]);
        let files = Vec::from_iter(files.into_iter().map(|it| it.pin.clone()));
        let roster = Roster {
            folder: dataset.folder,
            files,
            ..Roster::default()
        };
        Ok((roster, Arc::unwrap_or_clone(dataset.deletes)))
    }

    /// Finds each file of `dataset` in the store, and its delete files. Fails if one is not as the table lists it, or cannot be read.
    pub async fn pin(&self, dataset: &mut Dataset) -> Result<()> {
        let mut urls = HashSet::new();
        for url in dataset.files().map(|it| dataset.url(it)) {
            check_readable(self.objects, self.table, self.entries[&url]).await?;
            if let Some(url) = urls.replace(url) {
                return Err(ErrorKind::Input.error(format!(
                    "the table lists {url} twice, which Iceberg does not allow, and engines read its rows twice. Have \
                     another engine overwrite the table with the rows that it should have"
                )));
            }
        }
        let mut deletes = self.deletes_of(dataset)?;
        urls.extend(deletes.files.iter().map(DeleteFile::url));
        // Each folder is listed by the start that the wanted names share, since a key needs one of its thousands.
        let mut folders = HashMap::<_, &str>::new();
        for url in &urls {
            let (folder, name) = url.split_at(url.rfind('/').map_or(0, |it| it + 1));
            let start = folders.entry(folder).or_insert(name);
            let shared = start.chars().zip(name.chars()).take_while(|(a, b)| a == b);
            *start = &name[..shared.map(|it| it.0.len_utf8()).sum()];
        }
        let list = async |(folder, start): (&str, &str)| {
            let found = self.objects.folder(folder)?.list(start).await?.into_iter();
            Ok::<_, Error>(Vec::from_iter(
                found.map(|file| (format!("{folder}{}", file.path), file)),
            ))
        };
        let listings = stream::iter(folders)
            .map(list)
            .buffer_unordered(READS_AT_ONCE);
        let mut found = HashMap::<_, _>::from_iter(listings.try_concat().await?);
        let data = dataset
            .runs
            .iter_mut()
            .flat_map(|it| &mut it.files)
            .map(|it| (&dataset.folder, &mut it.pin));
        for (folder, pin) in
            data.chain(deletes.files.iter_mut().map(|it| (&it.folder, &mut it.pin)))
        {
            let url = format!("{folder}{}", pin.path);
            let missing = || format!("the table lists {url}, which is missing or has another size");
            let stored = found.remove(&url).filter(|it| it.bytes == pin.bytes);
            let mut stored = stored.ok_or_else(|| ErrorKind::Input.error(missing()))?;
            stored.path = std::mem::take(&mut pin.path);
            *pin = stored;
        }
        dataset.deletes = deletes.into();
        self.add_crcs(dataset).await
    }

    /// The delete files that apply to the files of `dataset`, with only their names and sizes for pins.
    fn deletes_of(&self, dataset: &Dataset) -> Result<Deletes> {
        let (mut all, mut numbers, mut lists) =
            (Deletes::default(), HashMap::new(), HashMap::new());
        for file in dataset.files() {
            let (entry, mut list) = (self.entries[&dataset.url(file)], Vec::new());
            for delete in self.deletes.for_file(entry) {
                let number = *numbers.entry(&delete.path).or_insert(all.files.len());
                if number == all.files.len() {
                    all.files.push(self.describe_delete(delete)?);
                }
                list.push(number);
            }
            if list.is_empty() {
                continue;
            }
            let list = *lists.entry(list).or_insert_with_key(|list| {
                all.lists.push(list.clone());
                all.lists.len() - 1
            });
            let listed_as = entry.path.clone();
            all.data
                .insert(file.pin.path.clone(), Affected { listed_as, list });
        }
        Ok(all)
    }

    fn describe_delete(&self, delete: &Entry) -> Result<DeleteFile> {
        check_format(delete)?;
        if delete.is_by_equality() && delete.has_unknown_value {
            return Err(ErrorKind::Input.error(format!(
                "the delete file {} is of a partition whose type the table no longer tells. Have another engine apply it",
                delete.path
            )));
        }
        let url = self.objects.locate(&delete.path)?.to_string();
        let folder = url.trim_end_matches(|it| it != '/');
        Ok(DeleteFile {
            pin: InputFile::new(&url[folder.len()..], delete.bytes, ""),
            folder: folder.to_owned(),
            equality_ids: delete.equality_ids.clone(),
        })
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
            let checksums = Checksums::read(&self.objects.folder(&output)?).await?;
            Ok::<_, Error>((output, checksums))
        };
        let reads = stream::iter(outputs)
            .map(read)
            .buffer_unordered(MANIFESTS_AT_ONCE);
        let by_output: HashMap<_, _> = reads.try_collect().await?;
        for file in dataset.runs.iter_mut().flat_map(|it| &mut it.files) {
            let url = format!("{}{}", dataset.folder, file.pin.path);
            file.crc32 = output_of(url.clone())
                .and_then(|output| by_output[&output].of(&url[output.len()..]));
            file.pin.proof = file.crc32.map(|it| Proof::Crc32(it).into());
        }
        Ok(())
    }
}

fn check_format(Entry { path, format, .. }: &Entry) -> Result<()> {
    match &**format {
        "parquet" => Ok(()),
        _ => Err(ErrorKind::Input.error(format!(
            "the table's file {path} is {format}, and only Parquet is supported"
        ))),
    }
}

async fn check_readable(objects: &Objects, table: &TableMetadata, file: &Entry) -> Result<()> {
    let url = &file.path;
    let refuse = |what| Err(ErrorKind::Input.error(format!("the table's file {url} {what}")));
    check_format(file)?;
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
