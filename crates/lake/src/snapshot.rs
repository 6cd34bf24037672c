//! Reading the manifests of a table's current snapshot, and writing those of its next.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    DataFile, FormatVersion, MAIN_BRANCH, ManifestFile, ManifestList, ManifestListWriter,
    Operation, Snapshot, SnapshotReference, SnapshotRetention, Summary, TableMetadata,
    TableMetadataBuilder,
};
use skysort_engine::taken::{fingerprint, plain_url};
use skysort_engine::{ErrorKind, Result};
use tokio::task::spawn_blocking;
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::ages::Label;
use crate::manifest::write::{self, Encoded};
use crate::manifest::{self, Entry};
use crate::objects::{Objects, damaged, join};
use crate::runs::DeleteIndex;
use crate::taken::tag;
use crate::{avro, settings, unfit};

const MANIFESTS_AT_ONCE: usize = 16;
/// Of one manifest. With 30 columns, they take the library most of a second to encode.
const MOST_ENTRIES: usize = 2000;
/// The library writes to a file system of its own, which is kept in memory. This is its one file.
const BUFFER: &str = "memory:///buffer.avro";
/// The key and the value by which a summary says that this program has written its snapshot.
pub const ENGINE: (&str, &str) = ("engine-name", "skysort");
/// What a summary counts, and its word for those that a snapshot takes away.
const TOTALS: [(&str, &str); 6] = [
    ("records", "deleted"),
    ("data-files", "deleted"),
    ("files-size", "removed"),
    ("delete-files", "removed"),
    ("position-deletes", "removed"),
    ("equality-deletes", "removed"),
];

/// An id that no other snapshot has.
pub fn new_id() -> i64 {
    let (high, low) = Uuid::new_v4().as_u64_pair();
    ((high ^ low) >> 1) as i64
}

/// The sequence number of the next snapshot on the main branch of `table`, if its commit `moves_tag` of the taken files or not.
pub fn next_number(table: &TableMetadata, moves_tag: bool) -> i64 {
    table.next_sequence_number() + i64::from(moves_tag)
}

/// A manifest, with the entries of the files that are still in the table.
pub struct Listed {
    pub manifest: ManifestFile,
    pub entries: Vec<Entry>,
    bytes: Arc<[u8]>,
}

/// The files that these `contents` of a table list.
pub fn entries(contents: &[Listed]) -> impl Iterator<Item = &Entry> {
    contents.iter().flat_map(|it| &it.entries)
}

/// The manifests of the current snapshot of `table`.
pub async fn manifests(objects: &Objects, table: &TableMetadata) -> Result<Vec<ManifestFile>> {
    match table.current_snapshot().map(|it| it.manifest_list()) {
        Some(url) => parse_list(url, &objects.read(url).await?),
        None => Ok(Vec::new()),
    }
}

/// The branches and tags of `table`, which the library shows only in JSON.
pub fn references(table: &TableMetadata) -> Result<BTreeMap<String, SnapshotReference>> {
    let mut json = serde_json::to_value(table).map_err(unfit)?;
    let references: Option<_> = serde_json::from_value(json["refs"].take()).map_err(unfit)?;
    Ok(references.unwrap_or_default())
}

/// The URLs that some snapshots lead to, as the table spells them.
#[derive(Default)]
pub struct Reach {
    /// Their lists of manifests, and their statistics.
    pub lists: HashSet<String>,
    pub manifests: HashSet<String>,
    /// Their data files and delete files.
    pub files: HashSet<String>,
    /// The files that their manifests record as removed.
    pub removed: HashSet<String>,
}

impl Reach {
    /// That of all the snapshots that `table` keeps, without their statistics.
    pub async fn of_table(objects: &Objects, table: &TableMetadata) -> Result<Self> {
        let lists = Vec::from_iter(
            table
                .snapshots()
                .map(|it| vec![it.manifest_list().to_owned()]),
        );
        Self::of(objects, lists.iter(), false).await
    }

    /// That of these `snapshots`, each given by its list of manifests and then its statistics. If they `have_expired`,
    /// what is missing has been deleted already.
    pub async fn of(
        objects: &Objects,
        snapshots: impl Iterator<Item = &Vec<String>>,
        have_expired: bool,
    ) -> Result<Self> {
        let read = async |url: &String| match objects.read(url).await {
            Err(_) if have_expired && !objects.has(url).await? => Ok(None),
            bytes => bytes.map(Some),
        };
        let read_list = async |urls: &Vec<String>| {
            let manifests = read(&urls[0]).await?.map(|it| parse_list(&urls[0], &it));
            Result::<_>::Ok(manifests.transpose()?.map(|it| (urls.clone(), it)))
        };
        let mut reach = Self::default();
        let mut lists =
            stream::iter(Vec::from_iter(snapshots.map(read_list))).buffered(MANIFESTS_AT_ONCE);
        while let Some(found) = lists.try_next().await? {
            let (urls, manifests) = found.unwrap_or_default();
            reach.lists.extend(urls);
            reach
                .manifests
                .extend(manifests.into_iter().map(|it| it.manifest_path));
        }
        let read_manifest = async |url: String| {
            let Some(bytes) = read(&url).await? else {
                return Ok(Vec::new());
            };
            let paths = spawn_blocking(move || manifest::paths_in(&bytes))
                .await
                .map_err(unfit)?;
            paths.map_err(|it| damaged(&url, it))
        };
        let mut manifests = stream::iter(reach.manifests.clone())
            .map(read_manifest)
            .buffered(MANIFESTS_AT_ONCE);
        while let Some(paths) = manifests.try_next().await? {
            for (path, is_alive) in paths {
                if is_alive {
                    &mut reach.files
                } else {
                    &mut reach.removed
                }
                .insert(path);
            }
        }
        Ok(reach)
    }
}

/// The manifests in the list at `url`, which has these `bytes`.
pub fn parse_list(url: &str, bytes: &[u8]) -> Result<Vec<ManifestFile>> {
    let list = ManifestList::parse_with_version(bytes, FormatVersion::V2);
    Ok(Vec::from_iter(
        list.map_err(|it| damaged(url, it))?.consume_entries(),
    ))
}

/// The manifests of the current snapshot of `table`, with what they list.
pub async fn contents(objects: &Objects, table: &TableMetadata) -> Result<Vec<Listed>> {
    contents_with(objects, table, &[]).await
}

/// The same, with the bounds of the columns that have these `ids`.
pub async fn contents_with(
    objects: &Objects,
    table: &TableMetadata,
    ids: &[i32],
) -> Result<Vec<Listed>> {
    read_all(objects, table, manifests(objects, table).await?, ids).await
}

/// The same of every snapshot that has rows of `table`, with each manifest once.
pub async fn all_contents_with(
    objects: &Objects,
    table: &TableMetadata,
    ids: &[i32],
) -> Result<Vec<Listed>> {
    let read = async |url: &str| parse_list(url, &objects.read(url).await?);
    let of_rows = table.snapshots().filter(|it| tag::list_in(it).is_none());
    let reads = Vec::from_iter(of_rows.map(|it| read(it.manifest_list())));
    let (mut lists, mut all) = (
        stream::iter(reads).buffered(MANIFESTS_AT_ONCE),
        HashMap::new(),
    );
    while let Some(list) = lists.try_next().await? {
        all.extend(list.into_iter().map(|it| (it.manifest_path.clone(), it)));
    }
    read_all(objects, table, all.into_values().collect(), ids).await
}

/// What these `manifests` of `table` list, with the bounds of the columns that have these `ids`.
async fn read_all(
    objects: &Objects,
    table: &TableMetadata,
    manifests: Vec<ManifestFile>,
    ids: &[i32],
) -> Result<Vec<Listed>> {
    let shared = Arc::new((table.clone(), ids.to_vec()));
    let read = async |manifest: ManifestFile| {
        let (bytes, shared) = (
            objects.read_once(&manifest.manifest_path).await?,
            shared.clone(),
        );
        let parse = move || {
            let ((table, ids), url) = (&*shared, &manifest.manifest_path);
            let entries = Entry::all_in(&bytes, &manifest, table, ids).map_err(|cause| {
                match manifest::has_fixed_partition(&manifest, table) {
                    true => ErrorKind::Input.error(format!(
                        "{url} has a partition of fixed bytes that is not as Avro prescribes. Spark \
                         writes those so, and they are not supported"
                    )),
                    false => damaged(url, cause),
                }
            })?;
            Ok(Listed {
                manifest,
                entries,
                bytes,
            })
        };
        spawn_blocking(parse).await.map_err(unfit)?
    };
    let reads = Vec::from_iter(manifests.into_iter().map(read));
    stream::iter(reads)
        .buffered(MANIFESTS_AT_ONCE)
        .try_collect()
        .await
}

/// What the name of a manifest or a list says, if a [`Draft`] has stored it.
pub struct DraftName {
    pub is_list: bool,
    pub table: Uuid,
    /// The first sequence number of its commit. A table takes no snapshot with one that it has given out.
    pub number: i64,
    unique: Uuid,
}

/// How the random part of a draft's name starts, if `table` stores it. A copy has the same UUID, but another location.
fn home_mark(table: &TableMetadata) -> u64 {
    let home = fingerprint(plain_url(table.location()).trim_end_matches('/').as_bytes());
    u64::from_str_radix(&home[..12], 16).expect("a fingerprint is hexadecimal") << 16
}

/// The bits of a UUID's first half that the mark leaves to chance.
const UNMARKED: u64 = 0xffff;

impl DraftName {
    /// Whether `table` has stored it from its present location. Releases up to 0.11.0 left no such mark.
    pub fn is_from(&self, table: &TableMetadata) -> bool {
        self.unique.as_u64_pair().0 & !UNMARKED == home_mark(table)
    }

    pub fn of(name: &str) -> Option<Self> {
        let of_list = name.strip_prefix("snap-").and_then(|it| {
            it.trim_start_matches(|it: char| it.is_ascii_digit())
                .strip_prefix('-')
        });
        let stem = of_list.unwrap_or(name).strip_suffix(".avro")?;
        let (table, rest) = stem.split_at_checked(Hyphenated::LENGTH)?;
        let (number, unique) = rest.strip_prefix('-')?.split_once('-')?;
        Some(Self {
            is_list: of_list.is_some(),
            table: table.parse().ok()?,
            number: number.parse().ok()?,
            unique: Uuid::try_parse(unique).ok()?,
        })
    }
}

/// The next snapshot of a table, while its manifests are being written.
pub struct Draft<'a> {
    objects: &'a Objects,
    /// The table with any other changes that the same commit makes.
    table: &'a TableMetadata,
    id: i64,
    /// The snapshot that it names as its parent. Engines roll back only along those.
    pub parent: Option<i64>,
    pub manifests: Vec<ManifestFile>,
    /// The ages that it is to store of the files that it adds or keeps, by their paths.
    pub labels: Arc<HashMap<String, Label>>,
    /// What it adds and takes away.
    summary: HashMap<&'static str, u64>,
    /// The rest of its summary.
    notes: HashMap<String, String>,
}

impl<'a> Draft<'a> {
    pub fn new(objects: &'a Objects, table: &'a TableMetadata, id: i64) -> Self {
        Self {
            objects,
            table,
            id,
            parent: table.current_snapshot_id(),
            manifests: Vec::new(),
            labels: Arc::default(),
            summary: HashMap::new(),
            notes: HashMap::from([(ENGINE.0.to_owned(), ENGINE.1.to_owned())]),
        }
    }

    pub fn note(&mut self, key: &str, value: &str) {
        self.notes.insert(key.to_owned(), value.to_owned());
    }

    /// Stores manifests of new `files` of this partition spec. They get its own sequence number, so no delete file that
    /// the table has can reach them.
    pub async fn add(&mut self, spec_id: i32, files: Vec<DataFile>) -> Result<()> {
        for file in &files {
            self.count("added-data-files", 1);
            self.count("added-records", file.record_count());
            self.count("added-files-size", file.file_size_in_bytes());
        }
        let (table, ids) = (Arc::new(self.table.clone()), (self.id, spec_id));
        let labels = self.labels.clone();
        self.write(files.chunks(MOST_ENTRIES).map(|files| {
            let (table, files, labels) = (table.clone(), files.to_vec(), labels.clone());
            move || write::of_new(&table, ids, &files, &labels)
        }))
        .await
    }

    /// Keeps all the `contents` of its parent but the `outgoing` data files, and the delete files that apply to no other.
    pub async fn keep_all_but(&mut self, contents: &[Listed], outgoing: &[&Entry]) -> Result<()> {
        let mut paths = HashSet::<_>::from_iter(outgoing.iter().map(|it| it.path.clone()));
        let kept =
            Vec::from_iter(entries(contents).filter(|it| it.is_data && !paths.contains(&it.path)));
        let index = DeleteIndex::of(self.table, contents);
        let needed = HashSet::<_>::from_iter(
            kept.iter()
                .flat_map(|it| index.for_file(it))
                .map(|it| &it.path),
        );
        let spent = entries(contents).filter(|it| !it.is_data && !needed.contains(&it.path));
        paths.extend(spent.map(|it| it.path.clone()));
        for file in entries(contents).filter(|it| paths.contains(&it.path)) {
            let [files, rows] = match (file.is_data, file.is_by_equality()) {
                (true, _) => ["deleted-data-files", "deleted-records"],
                (false, true) => ["removed-delete-files", "removed-equality-deletes"],
                (false, false) => ["removed-delete-files", "removed-position-deletes"],
            };
            self.count(files, 1);
            self.count(rows, file.rows);
            self.count("removed-files-size", file.bytes);
        }
        // The entries of files that an earlier snapshot removed have their bounds, which may be of rows that are being erased.
        let (changed, same): (Vec<_>, Vec<_>) = (contents.iter())
            .filter(|it| !it.entries.is_empty())
            .partition(|it| {
                it.manifest.has_deleted_files()
                    || (it.entries.iter())
                        .any(|it| paths.contains(&it.path) || self.labels.contains_key(&it.path))
            });
        let (id, paths, labels) = (self.id, Arc::new(paths), self.labels.clone());
        self.manifests
            .extend(same.iter().map(|it| it.manifest.clone()));
        self.write(changed.into_iter().map(|it| {
            let (manifest, bytes, paths) = (it.manifest.clone(), it.bytes.clone(), paths.clone());
            let labels = labels.clone();
            move || write::without(&manifest, &bytes, id, &paths, &labels)
        }))
        .await
    }

    fn count(&mut self, what: &'static str, more: u64) {
        *self.summary.entry(what).or_default() += more;
    }

    /// Stores the manifest that each of the `encoders` gives. Some are encoded while others are uploaded.
    async fn write(
        &mut self,
        encoders: impl Iterator<Item = impl FnOnce() -> avro::Result<Encoded> + Send + 'static>,
    ) -> Result<()> {
        let store = async |encode| {
            let encoded: avro::Result<Encoded> = spawn_blocking(encode).await.map_err(unfit)?;
            let (mut manifest, bytes) = encoded.map_err(unfit)?;
            manifest.manifest_path = self.store("", bytes).await?;
            Result::Ok(manifest)
        };
        let stored = stream::iter(encoders).map(store);
        let stored: Result<Vec<_>> = stored.buffered(MANIFESTS_AT_ONCE).try_collect().await;
        self.manifests.extend(stored?);
        Ok(())
    }

    /// Makes it the current snapshot of the `next` version. The tag of the taken files moves to `kept`, if there is one.
    pub async fn finish(
        self,
        operation: Operation,
        next: TableMetadataBuilder,
        kept: Option<Self>,
    ) -> Result<TableMetadataBuilder> {
        let table = self.table;
        // The tag's snapshot comes first, since some readers take the one with the highest number or time for current.
        let number = next_number(table, kept.is_some());
        let (list, kept_list) = tokio::try_join!(self.store_list(number), async {
            OptionFuture::from(kept.as_ref().map(|it| it.store_list(number - 1)))
                .await
                .transpose()
        })?;
        // Another writer's clock may be ahead.
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        let now = now.max(table.last_updated_ms() + 2);
        let snapshot = |id, list: String, earlier_by: i64, operation, additional_properties| {
            Snapshot::builder()
                .with_snapshot_id(id)
                .with_parent_snapshot_id(self.parent)
                .with_sequence_number(number - earlier_by)
                .with_timestamp_ms(now - earlier_by)
                .with_manifest_list(list)
                .with_schema_id(table.current_schema_id())
                .with_summary(Summary {
                    operation,
                    additional_properties,
                })
                .build()
        };
        let retention = references(table)?
            .remove(MAIN_BRANCH)
            .map(|it| it.retention);
        let retention = retention.unwrap_or(SnapshotRetention::branch(None, None, None));
        let add = |mut next: TableMetadataBuilder| {
            if let Some((kept, list)) = kept.zip(kept_list) {
                // Without an age of its own, a tag expires by the table's `history.expire.max-ref-age-ms`.
                let max_ref_age_ms = Some(i64::MAX);
                let reference =
                    SnapshotReference::new(kept.id, SnapshotRetention::Tag { max_ref_age_ms });
                let earlier = table.snapshot_for_ref(tag::NAME).map(|it| it.snapshot_id());
                let earlier = earlier.filter(|&it| Some(it) != table.current_snapshot_id());
                next = next
                    .add_snapshot(snapshot(kept.id, list, 1, Operation::Overwrite, kept.notes))?
                    .set_ref(tag::NAME, reference)?
                    .remove_snapshots(earlier.as_slice());
            }
            next.add_snapshot(snapshot(self.id, list, 0, operation, self.counts()))?
                .set_ref(MAIN_BRANCH, SnapshotReference::new(self.id, retention))
        };
        add(next).map_err(unfit)
    }

    /// Stores the list of its manifests, as that of the snapshot with this sequence `number`.
    async fn store_list(&self, number: i64) -> Result<String> {
        let (id, parent) = (self.id, self.parent);
        let memory = FileIO::new_with_memory();
        let encode = async {
            let buffer = memory.new_output(BUFFER)?.writer().await?;
            let mut writer = ManifestListWriter::v2(buffer, id, parent, number);
            writer.add_manifests(self.manifests.iter().cloned())?;
            writer.close().await?;
            memory.new_input(BUFFER)?.read().await
        };
        let bytes = encode.await.map_err(unfit)?;
        self.store(&format!("snap-{id}-"), bytes.into()).await
    }

    async fn store(&self, prefix: &str, bytes: Vec<u8>) -> Result<String> {
        let folder = settings::metadata_folder(self.table);
        let (table, number) = (self.table.uuid(), self.table.next_sequence_number());
        let (high, low) = Uuid::new_v4().as_u64_pair();
        let unique = Uuid::from_u64_pair(home_mark(self.table) | high & UNMARKED, low);
        let url = join(&folder, &format!("{prefix}{table}-{number}-{unique}.avro"));
        self.objects.create(&url, bytes).await?;
        Ok(url)
    }

    /// What it adds and takes away, and each total that its parent has too.
    fn counts(&self) -> HashMap<String, String> {
        let changes = self.summary.iter();
        let mut counts = HashMap::from_iter(changes.map(|it| (it.0.to_string(), it.1.to_string())));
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
        counts.extend(self.notes.clone());
        counts
    }
}
