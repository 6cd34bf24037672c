//! Reading the manifests of a table's current snapshot, and writing those of its next.

use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

use backon::ExponentialBuilder;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    DataFile, FormatVersion, MAIN_BRANCH, Manifest, ManifestEntry, ManifestFile, ManifestList,
    ManifestListWriter, ManifestStatus, ManifestWriterBuilder, Operation, PartitionSpec,
    PartitionSpecRef, SchemaRef, Snapshot, SnapshotReference, SnapshotRetention,
    SnapshotSummaryCollector, Summary, TableMetadata, TableMetadataBuilder,
    UNASSIGNED_SEQUENCE_NUMBER,
};
use skysort_engine::Result;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use uuid::Uuid;

use crate::deflate::deflate;
use crate::layout::with_avro_names;
use crate::objects::{Objects, damaged, join};
use crate::unfit;

const MANIFESTS_AT_ONCE: usize = 16;
/// Of one manifest. With 30 columns, they take the library most of a second to encode.
const MOST_ENTRIES: usize = 2000;
/// The library writes to a file system of its own, which is kept in memory. This is its one file.
const BUFFER: &str = "memory:///buffer.avro";
/// What a summary counts, and its word for those that a snapshot takes away.
const TOTALS: [(&str, &str); 6] = [
    ("records", "deleted"),
    ("data-files", "deleted"),
    ("files-size", "removed"),
    ("delete-files", "removed"),
    ("position-deletes", "removed"),
    ("equality-deletes", "removed"),
];

/// The pauses between the tries of a commit, or of a request to a catalog.
pub fn pauses(patience: Duration) -> ExponentialBuilder {
    ExponentialBuilder::new()
        .with_min_delay(Duration::from_millis(20))
        .with_max_delay(Duration::from_secs(2))
        .with_total_delay(Some(patience))
        .without_max_times()
        .with_jitter()
}

/// An id that no other snapshot has.
pub fn new_id() -> i64 {
    let (high, low) = Uuid::new_v4().as_u64_pair();
    ((high ^ low) >> 1) as i64
}

/// A manifest, with the entries of the files that are still in the table.
pub struct Listed {
    pub manifest: ManifestFile,
    pub entries: Vec<ManifestEntry>,
}

/// The manifests of the current snapshot of `table`.
pub async fn manifests(objects: &Objects, table: &TableMetadata) -> Result<Vec<ManifestFile>> {
    let Some(url) = table.current_snapshot().map(|it| it.manifest_list()) else {
        return Ok(Vec::new());
    };
    let bytes = objects.read(url).await?;
    let list = ManifestList::parse_with_version(&bytes, FormatVersion::V2);
    Ok(Vec::from_iter(
        list.map_err(|it| damaged(url, it))?.consume_entries(),
    ))
}

/// The same, with what they list.
pub async fn contents(objects: &Objects, table: &TableMetadata) -> Result<Vec<Listed>> {
    let read = async |manifest: ManifestFile| {
        let url = &manifest.manifest_path;
        let parsed =
            Manifest::parse_avro(&objects.read(url).await?).map_err(|it| damaged(url, it))?;
        let alive = parsed.entries().iter().filter(|it| it.is_alive());
        let entries = Vec::from_iter(alive.map(|entry| {
            ManifestEntry {
                snapshot_id: entry.snapshot_id.or(Some(manifest.added_snapshot_id)),
                sequence_number: entry.sequence_number.or(Some(manifest.sequence_number)),
                file_sequence_number: entry
                    .file_sequence_number
                    .or(Some(manifest.sequence_number)),
                ..ManifestEntry::clone(entry)
            }
        }));
        Ok(Listed { manifest, entries })
    };
    let reads = Vec::from_iter(manifests(objects, table).await?.into_iter().map(read));
    stream::iter(reads)
        .buffered(MANIFESTS_AT_ONCE)
        .try_collect()
        .await
}

/// The next snapshot of a table, while its manifests are being written.
pub struct Draft<'a> {
    objects: &'a Objects,
    /// The table with any other changes that the same commit makes.
    table: &'a TableMetadata,
    id: i64,
    pub manifests: Vec<ManifestFile>,
    summary: SnapshotSummaryCollector,
}

impl<'a> Draft<'a> {
    pub fn new(objects: &'a Objects, table: &'a TableMetadata, id: i64) -> Self {
        Self {
            objects,
            table,
            id,
            manifests: Vec::new(),
            summary: SnapshotSummaryCollector::default(),
        }
    }

    /// Stores manifests of new `files` of this partition spec. Their rows count as old as
    /// `sequence_number`, if there is one.
    pub async fn add(
        &mut self,
        spec_id: i32,
        files: Vec<DataFile>,
        sequence_number: Option<i64>,
    ) -> Result<()> {
        let entry = |data_file| ManifestEntry {
            status: ManifestStatus::Added,
            snapshot_id: None,
            sequence_number,
            file_sequence_number: None,
            data_file,
        };
        self.write(spec_id, files.into_iter().map(entry).collect())
            .await
    }

    /// Stores manifests of these `entries`. Some are encoded while others are uploaded.
    pub async fn write(&mut self, spec_id: i32, entries: Vec<ManifestEntry>) -> Result<()> {
        let schema = self.table.current_schema();
        let spec = (self.table.partition_spec_by_id(spec_id))
            .ok_or_else(|| unfit("a partition spec is gone"))?;
        // The library's summary of partitions panics on some times before 1970.
        let whole = PartitionSpecRef::new(PartitionSpec::unpartition_spec());
        for ManifestEntry {
            status, data_file, ..
        } in &entries
        {
            let (schema, whole) = (schema.clone(), whole.clone());
            match status {
                ManifestStatus::Added => self.summary.add_file(data_file, schema, whole),
                ManifestStatus::Deleted => self.summary.remove_file(data_file, schema, whole),
                ManifestStatus::Existing => {}
            }
        }
        let store = async |entries| {
            let encode = encode(self.id, schema.clone(), spec.clone(), entries);
            let encoded = spawn_blocking(|| Handle::current().block_on(encode)).await;
            let (mut manifest, bytes) = encoded.map_err(unfit)?.map_err(unfit)?;
            manifest.manifest_length = bytes.len() as i64;
            manifest.manifest_path = self.store("", bytes).await?;
            Result::Ok(manifest)
        };
        let stored = stream::iter(entries).chunks(MOST_ENTRIES).map(store);
        let stored: Result<Vec<_>> = stored.buffered(MANIFESTS_AT_ONCE).try_collect().await;
        self.manifests.extend(stored?);
        Ok(())
    }

    /// Stores the list of its manifests, and makes it the current snapshot of the `next` version.
    pub async fn finish(
        self,
        operation: Operation,
        next: TableMetadataBuilder,
    ) -> Result<TableMetadataBuilder> {
        let (id, table) = (self.id, self.table);
        let (parent, number) = (table.current_snapshot_id(), table.next_sequence_number());
        let memory = FileIO::new_with_memory();
        let encode = async {
            let buffer = memory.new_output(BUFFER)?.writer().await?;
            let mut writer = ManifestListWriter::v2(buffer, id, parent, number);
            writer.add_manifests(self.manifests.iter().cloned())?;
            writer.close().await?;
            memory.new_input(BUFFER)?.read().await
        };
        let bytes = encode.await.map_err(unfit)?;
        let list = self.store(&format!("snap-{id}-"), bytes.into()).await?;
        // Another writer's clock may be ahead.
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        let snapshot = Snapshot::builder()
            .with_snapshot_id(id)
            .with_parent_snapshot_id(parent)
            .with_sequence_number(number)
            .with_timestamp_ms(now.max(table.last_updated_ms() + 1))
            .with_manifest_list(list)
            .with_schema_id(table.current_schema_id())
            .with_summary(Summary {
                operation,
                additional_properties: self.counts(),
            });
        let main = SnapshotReference::new(id, retention(table));
        (next
            .add_snapshot(snapshot.build())
            .and_then(|it| it.set_ref(MAIN_BRANCH, main)))
        .map_err(unfit)
    }

    async fn store(&self, prefix: &str, bytes: Vec<u8>) -> Result<String> {
        let url = join(
            self.table.location(),
            &format!("metadata/{prefix}{}.avro", Uuid::new_v4()),
        );
        self.objects.create(&url, bytes).await?;
        Ok(url)
    }

    /// What it adds and takes away, and each total that its parent has too.
    fn counts(&self) -> HashMap<String, String> {
        let mut counts = self.summary.build();
        let count =
            |counts: &HashMap<String, String>, key: &str| counts.get(key)?.parse::<u64>().ok();
        for (things, removed) in TOTALS {
            let key = format!("total-{things}");
            let before = match self.table.current_snapshot() {
                Some(parent) => count(&parent.summary().additional_properties, &key),
                None => Some(0),
            };
            let [more, fewer] =
                ["added", removed].map(|it| count(&counts, &format!("{it}-{things}")).unwrap_or(0));
            counts.extend(
                before.and_then(|it| Some((key, (it + more).checked_sub(fewer)?.to_string()))),
            );
        }
        counts.insert("engine-name".to_owned(), "skysort".to_owned());
        counts
    }
}

/// A manifest of these `entries` for the snapshot `id`, and its bytes.
async fn encode(
    id: i64,
    schema: SchemaRef,
    spec: PartitionSpecRef,
    entries: Vec<ManifestEntry>,
) -> iceberg::Result<(ManifestFile, Vec<u8>)> {
    let (memory, renamed) = (FileIO::new_with_memory(), with_avro_names(&spec, &schema)?);
    let mut writer =
        ManifestWriterBuilder::new(memory.new_output(BUFFER)?, Some(id), schema, renamed)
            .build_v2_data();
    for entry in entries {
        let (file, file_number) = (entry.data_file, entry.file_sequence_number);
        let number = entry.sequence_number.unwrap_or(UNASSIGNED_SEQUENCE_NUMBER);
        match entry.status {
            ManifestStatus::Added => writer.add_file(file, number)?,
            ManifestStatus::Deleted => writer.add_delete_file(file, number, file_number)?,
            ManifestStatus::Existing => writer.add_existing_file(
                file,
                entry.snapshot_id.unwrap_or(id),
                number,
                file_number,
            )?,
        }
    }
    let manifest = writer.write_manifest_file().await?;
    Ok((manifest, deflate(&memory.new_input(BUFFER)?.read().await?)?))
}

/// How long the main branch of `table` keeps its snapshots. The library shows that only in JSON.
fn retention(table: &TableMetadata) -> SnapshotRetention {
    let json = serde_json::to_value(table).unwrap_or_default();
    let main = serde_json::from_value::<SnapshotReference>(json["refs"][MAIN_BRANCH].clone());
    main.map_or(SnapshotRetention::branch(None, None, None), |it| {
        it.retention
    })
}
