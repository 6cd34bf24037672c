//! One command's work on a table: sorting a batch, committing it, and clearing away those that have lost.

use std::collections::{BTreeSet, HashMap, HashSet};

use backon::BackoffBuilder;
use iceberg::spec::TableMetadataBuilder;
use skysort_core::input::Roster;
use skysort_engine::cost::{Bill, InputReads, Prices};
use skysort_engine::result::Overview;
use skysort_engine::spec::JobSpec;
use skysort_engine::{Client, ErrorKind, Location, Preview, Remedy, Result, SortOptions};
use uuid::Uuid;

use crate::addition::{Addition, Room};
use crate::batch::{Batch, Batches, RECORDS, folder_of};
use crate::catalog::{Catalog, Version};
use crate::layout::is_blank;
use crate::manifest::Entry;
use crate::objects::{METADATA, Objects, delete_temporaries, join};
use crate::snapshot::{self, Listed};
use crate::taken::{Taken, urls};
use crate::{Lake, unfit};

/// What a command has done to a table.
#[derive(Clone, Debug, Default)]
pub struct Changed {
    /// Where the table lies.
    pub location: String,
    /// The file that has its current metadata, if it exists.
    pub metadata: Option<String>,
    /// Its current snapshot, if it has any.
    pub snapshot: Option<i64>,
    /// The sorts that this command has committed, each with its OUTPUT. There are two if it has finished an
    /// earlier run's, and then found more to do.
    pub sorts: Vec<(Location, Overview)>,
    /// How many files those have read.
    pub input_files: u64,
    /// The columns and the fields inside them that it has added.
    pub new_columns: Vec<String>,
    /// The cost of all its sorts, across resumes, and of its own requests.
    pub bill: Bill,
}

pub struct Session<'a> {
    client: &'a Client,
    pub objects: Objects,
    catalog: &'a Catalog,
    pub batches: Batches,
    /// The latest that it has seen of the table.
    pub version: Version,
    pub taken: Taken,
    /// What tells its batches from all earlier ones, if it is to start afresh.
    pub restart: Option<Uuid>,
    changed: Changed,
    /// The ids of the batches that it has sorted, and of those among them whose files the table had no room for.
    tried: HashSet<String>,
    misfits: HashSet<String>,
}

impl<'a> Session<'a> {
    pub async fn begin(lake: &'a Lake<'a>, version: Version, options: SortOptions) -> Result<Self> {
        let (Lake { client, catalog }, objects) = (lake, lake.objects(&version).await?);
        let taken = Taken::of(&objects, &version).await?;
        let batches = Batches(objects.folder(version.metadata.location())?);
        Ok(Self {
            client,
            objects,
            catalog,
            batches,
            version,
            taken,
            restart: options.restart.then(Uuid::new_v4),
            changed: Changed::default(),
            tried: HashSet::new(),
            misfits: HashSet::new(),
        })
    }

    async fn refresh(&mut self) -> Result<()> {
        let refresh = async {
            let version = self.catalog.load_to_write().await?;
            if version.metadata.location() != self.version.metadata.location() {
                let moved = "the table has been moved or replaced while this command ran";
                return Err(ErrorKind::Output.error(moved));
            }
            self.taken.follow(&self.objects, &version).await?;
            self.version = version;
            Ok(())
        };
        self.client.interruptible(refresh).await
    }

    /// The files that may be new, for a command that has `asked` so.
    pub async fn list(&mut self, asked: &JobSpec) -> Result<Roster> {
        let is_busy = self.batches.open().await?.iter().any(|it| it.is_of(asked));
        let (sieve, stores) = (self.taken.sieve(), &self.objects.stores);
        let (listed, bill) =
            Box::pin(self.client.new_files(asked, &sieve, stores, is_busy)).await?;
        self.changed.bill += bill;
        Ok(listed)
    }

    /// The batch to work on, if a command that has `asked` so finds the work of the `fresh` one undone. Any part of that
    /// which an earlier run has begun comes first.
    pub async fn choose(&self, asked: &JobSpec, mut fresh: Batch) -> Result<Option<Batch>> {
        self.batches.revive(&mut fresh).await?;
        if self.misfits.contains(&fresh.id) {
            return Err(unfit(
                "the sorted files do not fit its columns or its partitions",
            ));
        }
        let mut batches = self.batches.open().await?;
        batches.retain(|it| self.restart.is_none() && it.is_part_of(asked, &fresh.roster));
        batches
            .iter_mut()
            .for_each(|it| it.is_inherited = it.id != fresh.id);
        batches.sort_by_key(|it| !it.is_inherited);
        batches.push(fresh);
        Ok(batches.into_iter().find(|it| !self.tried.contains(&it.id)))
    }

    /// Plans the sort of a batch that a command has `found`, with what it asked for.
    pub async fn preview(
        &self,
        found: Option<(Batch, JobSpec)>,
        options: SortOptions,
    ) -> Result<Option<(Location, Preview)>> {
        let Some((batch, asked)) = found else {
            return Ok(None);
        };
        let preview = self
            .client
            .preview(&self.batches.job(&batch, &asked), options)
            .await?;
        Ok(Some((self.batches.output(&batch.id)?, preview)))
    }

    /// Sorts `batch` and commits it, unless another writer's commit leaves no need or no room for that.
    ///
    /// `write` adds the snapshot with the id that it is given to the table's next version.
    pub async fn see_through(
        &mut self,
        batch: &Batch,
        (asked, options): (&JobSpec, SortOptions),
        write: impl AsyncFn(&Self, Room, i64) -> Result<TableMetadataBuilder>,
    ) -> Result<()> {
        let (client, output) = (self.client, self.batches.output(&batch.id)?);
        self.tried.insert(batch.id.clone());
        let sorted = self.sort(batch, asked, options).await;
        if let Err(error) = &sorted
            && matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::Outage)
        {
            return Err(error.clone());
        }
        // Whoever has taken its files may have ended its job, too.
        self.refresh().await?;
        if self.taken.overlaps(batch) {
            return Ok(());
        }
        let (manifest, addition) = match sorted {
            // It may have failed on a column that the table has changed since.
            Err(error) if batch.is_inherited && !error.is_resumable() => return Ok(()),
            Err(error) if error.kind() == ErrorKind::Damaged && error.remedies().is_empty() => {
                return Err(error.with_remedy(Remedy::Restart));
            }
            sorted => sorted?,
        };
        if client
            .interruptible(self.commit(batch, addition.as_ref(), write))
            .await?
        {
            self.changed.sorts.push((output, manifest));
            self.changed.input_files += batch.roster.files.len() as u64;
        }
        Ok(())
    }

    async fn sort(
        &mut self,
        batch: &Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<(Overview, Option<Addition>)> {
        let spent = self.changed.bill.dollars();
        let max_dollars = options.max_dollars.map(|it| (it - spent).max(0.0));
        let job = self.batches.job(batch, asked);
        let sorted = Box::pin(self.client.sort(
            &job,
            SortOptions {
                max_dollars,
                ..options
            },
        ))
        .await?;
        self.changed.bill += sorted.bill;
        let describe = async {
            let (client, output) = (self.client, self.batches.output(&batch.id)?);
            let manifest = client.job(&output).result().await?;
            let statistics = client.statistics(&output, &manifest.files, &self.objects.stores);
            let (statistics, bill) = Box::pin(statistics).await?;
            self.changed.bill += bill;
            let folder = join(self.version.metadata.location(), &batch.folder());
            Addition::new(batch, &folder, &manifest, statistics)
        };
        Ok((sorted.manifest, self.client.interruptible(describe).await?))
    }

    /// Says whether the commit of `batch` is this command's.
    async fn commit(
        &mut self,
        batch: &Batch,
        addition: Option<&Addition>,
        write: impl AsyncFn(&Self, Room, i64) -> Result<TableMetadataBuilder>,
    ) -> Result<bool> {
        let id = snapshot::new_id();
        let mut pauses = snapshot::pauses(self.client.settings().patience).build();
        loop {
            let base = self.version.clone();
            let room = match addition {
                Some(addition) => addition.room_in(&base, batch).map_err(unfit)?,
                // No rows tell no types, so they do not create a table.
                None => (!is_blank(&base.metadata)).then(|| Room::unchanged(&base)),
            };
            let Some(room) = room else {
                self.misfits.extend(addition.map(|_| batch.id.clone()));
                return Ok(false);
            };
            let named = room
                .table
                .current_schema()
                .field_id_to_name_map()
                .clone()
                .into_iter();
            let new_columns =
                BTreeSet::from_iter(named.filter(|it| it.0 > base.metadata.last_column_id()));
            let next = write(self, room, id).await?;
            let next = self
                .taken
                .add_to(next, batch, &self.objects, base.metadata.location())
                .await?;
            // A rollback can make room for it again, but any command may be deleting its files.
            if self.batches.is_lost(batch).await? {
                return Ok(false);
            }
            let offered = self
                .catalog
                .offer(&base, next.build().map_err(unfit)?)
                .await;
            self.refresh().await?;
            if self.taken.overlaps(batch) {
                let is_own = self.version.metadata.snapshot_by_id(id).is_some();
                self.changed
                    .new_columns
                    .extend(new_columns.into_iter().filter(|_| is_own).map(|it| it.1));
                return Ok(is_own);
            }
            // An offer that is still on its way can only win if no later one has.
            let error = offered.err().unwrap_or_else(|| {
                ErrorKind::Outage.error("other writers kept changing the table")
            });
            let may_pass = error.kind() == ErrorKind::Outage || self.version.url != base.url;
            tokio::time::sleep(pauses.next().filter(|_| may_pass).ok_or(error)?).await;
        }
    }

    /// Closes the batches that have been committed or never can be, and deletes what the latter wrote.
    async fn clear_away(&self) -> Result<()> {
        for folder in [RECORDS, METADATA] {
            delete_temporaries(&self.batches.0, folder).await?;
        }
        for batch in self.batches.open().await? {
            if !self.taken.has_batch(&batch.id) {
                if !self.has_lost(&batch).await? {
                    continue;
                }
                self.batches.mark_lost(&batch).await?;
            }
            self.batches.close(&batch).await?;
        }
        let mut lost = self.batches.lost_with_files().await?;
        lost.retain(|id| !self.taken.has_batch(id));
        if lost.is_empty() {
            return Ok(());
        }
        let contents = snapshot::contents(&self.objects, &self.version.metadata).await?;
        for id in lost.iter().filter(|id| !is_in_use(id, &contents)) {
            let job = self.client.job(&self.batches.output(id)?);
            Box::pin(job.discard()).await?;
            self.batches.0.delete_all(&folder_of(id)).await?;
        }
        Ok(())
    }

    /// Whether another commit has taken or removed a file of `batch`, which has not been committed itself.
    async fn has_lost(&self, batch: &Batch) -> Result<bool> {
        let table = &self.version.metadata;
        let is_from_later = batch.sequence_number >= table.last_sequence_number();
        if is_from_later
            || !batch.is_rewrite() && !self.taken.overlaps_any(&self.objects, batch).await?
        {
            return Ok(false);
        }
        let contents = snapshot::contents(&self.objects, table).await?;
        let listed = self.by_url(&contents)?;
        let has_its_files =
            batch.is_rewrite() && urls(&batch.roster).all(|(url, _)| listed.contains_key(&url));
        Ok(!is_in_use(&batch.id, &contents) && !has_its_files)
    }

    /// The files among the `contents` of the table, by the URLs that a roster gives them.
    pub fn by_url<'b>(&self, contents: &'b [Listed]) -> Result<HashMap<String, &'b Entry>> {
        let with_url = |it: &'b Entry| Ok((self.objects.locate(&it.path)?.to_string(), it));
        snapshot::entries(contents).map(with_url).collect()
    }

    pub async fn end(self) -> Changed {
        if let Err(error) = self.client.interruptible(self.clear_away()).await {
            self.client.notice(format!(
                "temporary files are left for the next run: {error}"
            ));
        }
        let prices = if self.objects.is_s3 {
            Prices::s3()
        } else {
            Prices::default()
        };
        let own = prices.bill(self.objects.stores.usage(), InputReads::default());
        Changed {
            location: self.version.metadata.location().to_owned(),
            snapshot: self.version.metadata.current_snapshot_id(),
            metadata: self.version.url,
            bill: [self.changed.bill, own].into_iter().sum(),
            ..self.changed
        }
    }
}

/// Whether a table with these `contents` has a file of the batch `id`. Someone may have had it forget what it took.
fn is_in_use(id: &str, contents: &[Listed]) -> bool {
    let folder = folder_of(id);
    snapshot::entries(contents).any(|it| it.path.contains(&folder))
}
