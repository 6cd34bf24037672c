//! One command's work on a table: sorting a batch, committing it, and clearing away those that have lost.

mod budget;
mod clearing;

use std::collections::HashSet;

use iceberg::spec::TableMetadataBuilder;
use skysort_core::input::Roster;
use skysort_engine::cost::Bill;
use skysort_engine::result::Overview;
use skysort_engine::spec::JobSpec;
use skysort_engine::{Client, ErrorKind, Location, Preview, Remedy, Result, SortOptions};
use uuid::Uuid;

use crate::addition::{Addition, LeftOut, Room};
use crate::batch::{Batch, Batches};
use crate::catalog::{Catalog, Version, judge_offer};
use crate::objects::Objects;
use crate::patience::Patience;
use crate::taken::{Taken, urls};
use crate::{Lake, layout, readable, schema, snapshot, unfit};

/// How often a catalog is offered a new sort order by itself, before that goes with the commit.
const ORDER_OFFERS: usize = 3;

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
    /// The OUTPUTs of those whose files a later one has replaced.
    pub superseded: Vec<Location>,
    /// How many files those have read, apart from each other's.
    pub input_files: u64,
    /// How many rows it has removed from the table.
    pub removed: u64,
    /// How many files it has taken out whole, without reading them.
    pub removed_files: u64,
    /// The columns and the fields inside them that it has added, each with its type.
    pub new_columns: Vec<(String, String)>,
    /// The cost of all its sorts, across resumes, and of its own requests.
    pub bill: Bill,
}

/// What a command would do first.
#[derive(Default)]
pub struct Planned {
    /// Its sort, with that job's OUTPUT.
    pub sort: Option<(Location, Preview)>,
    /// How many files it would take out whole, without reading them.
    pub removed_files: u64,
    /// Their rows.
    pub removed: u64,
}

/// The result of a batch's job.
pub struct Sorted {
    manifest: Overview,
    /// Nothing if it has no rows.
    addition: Option<Addition>,
}

pub struct Session<'a> {
    pub client: &'a Client,
    pub objects: Objects,
    catalog: &'a Catalog,
    pub batches: Batches,
    /// The latest that it has seen of the table.
    pub version: Version,
    pub taken: Taken,
    /// What tells its batches from all earlier ones, if it is to start afresh.
    pub restart: Option<Uuid>,
    /// Whether a row passes the condition in the files that only a folder of INPUT's own path rules out, once that is known.
    pub probe_found_rows: Option<bool>,
    /// Whether any commit has taken a file of a batch that it has worked on.
    pub has_seen_taken: bool,
    /// The condition of `append --replace`.
    pub replaced: Option<String>,
    changed: Changed,
    /// The ids of the batches that it has worked on, and whether as inherited ones.
    tried: HashSet<(String, bool)>,
    /// The ids of the deletes whose jobs have found no row to remove.
    futile: HashSet<String>,
    /// Whether it has given one up for its age. It does so only once, since a sort may simply take that long.
    has_seen_age: bool,
}

impl<'a> Session<'a> {
    /// A session that may sort for this `version` of the table.
    pub async fn begin(lake: &'a Lake<'a>, version: Version, options: SortOptions) -> Result<Self> {
        let mut session = Self::open(lake, version).await?;
        let version = &session.version;
        // What would refuse any commit is to refuse the sort.
        layout::partitions_of(&version.metadata)?;
        version.rehearse(&version.change()).map_err(unfit)?;
        readable::check_partitions(&session.objects, &version.metadata).await?;
        session.restart = options.restart.then(Uuid::new_v4);
        Ok(session)
    }

    /// A session that writes no rows.
    pub async fn open(lake: &'a Lake<'a>, version: Version) -> Result<Self> {
        let (Lake { client, catalog }, objects) = (lake, lake.objects(&version).await?);
        let mut taken = Taken::default();
        taken.follow(&objects, &version).await?;
        let batches = Batches::of(&objects, &version.metadata)?;
        Ok(Self {
            client,
            objects,
            catalog,
            batches,
            version,
            taken,
            restart: None,
            probe_found_rows: None,
            has_seen_taken: false,
            replaced: None,
            changed: Changed::default(),
            tried: HashSet::new(),
            futile: HashSet::new(),
            has_seen_age: false,
        })
    }

    /// Commits the `change` that a version needs, which adds no snapshot, until the table needs none.
    pub async fn amend(
        &mut self,
        change: impl AsyncFn(&Version) -> Result<Option<TableMetadataBuilder>>,
    ) -> Result<()> {
        let amend = self.catalog.amend(
            self.version.clone(),
            self.client.settings().patience,
            change,
        );
        self.version = self.client.interruptible(amend).await?;
        self.taken.follow(&self.objects, &self.version).await
    }

    /// Whether the table has `batch`, by any command's commit, or needs nothing of it.
    pub fn has_ended(&self, batch: &Batch) -> bool {
        self.taken.has_batch(&batch.id) || self.futile.contains(&batch.id)
    }

    pub async fn refresh(&mut self) -> Result<()> {
        let refresh = async {
            let version = self.catalog.reload(&self.version).await?;
            self.taken.follow(&self.objects, &version).await?;
            self.version = version;
            Ok(())
        };
        self.client.interruptible(refresh).await
    }

    /// The table's open batches. Only one with no catalog has any from before its creation.
    async fn open_batches(&self) -> Result<Vec<Batch>> {
        let is_folder = matches!(self.catalog, Catalog::Folder(_));
        let mut batches = self.batches.open().await?;
        batches.retain(|it| {
            it.table
                .map_or(is_folder, |it| it == self.version.metadata.uuid())
        });
        Ok(batches)
    }

    /// The files that may be new, for a command that has `asked` so, and has this `limit` in dollars.
    pub async fn list(&mut self, asked: &JobSpec, limit: Option<f64>) -> Result<Roster> {
        self.check_listing(limit)?;
        let is_busy = self.open_batches().await?.iter().any(|it| it.is_of(asked));
        let (sieve, stores) = (self.taken.sieve(), &self.objects.stores);
        let (listed, bill) =
            Box::pin(self.client.new_files(asked, &sieve, stores, is_busy)).await?;
        self.changed.bill += bill;
        Ok(listed)
    }

    /// The batch to work on, while the work of the `fresh` one is undone. Any part of that which an earlier run
    /// has begun comes first. If that fails, the fresh one has the last word.
    pub async fn choose(&self, mut fresh: Batch) -> Result<Batch> {
        self.batches.revive(&mut fresh).await?;
        if self.tried.contains(&(fresh.id.clone(), false)) {
            return Err(unfit(
                "the sorted files do not fit its columns or its partitions",
            ));
        }
        for mut earlier in self.open_batches().await? {
            if self.restart.is_none()
                && earlier.id != fresh.id
                && earlier.is_part_of(&fresh)
                && !self.tried.contains(&(earlier.id.clone(), true))
                && !self.batches.is_spent(&earlier).await?
            {
                earlier.is_inherited = true;
                return Ok(earlier);
            }
        }
        Ok(fresh)
    }

    /// Plans the sort of a batch that a command has `found`, with what it asked for.
    pub async fn preview(
        &self,
        found: Option<(Batch, JobSpec)>,
        options: SortOptions,
    ) -> Result<Planned> {
        let Some((batch, asked)) = found else {
            return Ok(Planned::default());
        };
        let mut planned = Planned::default();
        if let Some(unread) = &batch.unread {
            (planned.removed_files, planned.removed) = (unread.files.len() as u64, unread.rows);
        }
        if !batch.roster.files.is_empty() {
            let preview = self
                .client
                .preview(&self.batches.job(&batch, &asked), options)
                .await?;
            planned.sort = Some((self.batches.output(&batch.id)?, preview));
        }
        Ok(planned)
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
        self.tried.insert((batch.id.clone(), batch.is_inherited));
        let sorted = self.sort(batch, asked, options).await;
        if let Err(error) = &sorted
            && matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::Outage)
        {
            return Err(error.clone());
        }
        // Whoever has taken its files may have ended its job, too.
        self.refresh().await?;
        if self.taken.overlaps(batch) {
            self.has_seen_taken = true;
            return Ok(());
        }
        // So may a rival that has found it futile, or has replaced the files that it reads.
        if sorted.is_err() && batch.is_rewrite() && self.batches.is_lost(batch).await? {
            return Ok(());
        }
        let commit = async {
            let sorted = sorted.map_err(|error| {
                match error.kind() == ErrorKind::Damaged && error.remedies().is_empty() {
                    true => error.with_remedy(Remedy::Restart),
                    false => error,
                }
            })?;
            let is_futile = batch.is_rewrite()
                && LeftOut::of(&sorted.manifest).all() == 0
                && batch.unread.as_ref().is_some_and(|it| it.files.is_empty());
            if is_futile {
                // Every command that sorts it finds the same, so none offers it.
                self.futile.insert(batch.id.clone());
                self.batches
                    .mark_lost(batch, self.version.metadata.uuid())
                    .await?;
                return self.batches.close(batch).await;
            }
            if self.commit(batch, Some(&sorted), write).await? {
                self.changed.input_files += batch.roster.files.len() as u64;
                for (earlier, manifest) in &self.changed.sorts {
                    let folder = earlier.to_string();
                    let own = urls(&batch.roster)
                        .filter(|it| it.0.starts_with(&folder))
                        .count() as u64;
                    self.changed.input_files -= own;
                    self.changed
                        .superseded
                        .extend((own == manifest.files).then(|| earlier.clone()));
                }
                self.changed.sorts.push((output, sorted.manifest));
            }
            Ok(())
        };
        let done = match client.interruptible(commit).await {
            // Its files may fit together with those that have come since.
            Err(error) if batch.is_inherited && !error.is_resumable() => self.refresh().await,
            done => done,
        };
        self.has_seen_taken |= self.taken.overlaps(batch);
        done
    }

    /// Sorts a `probe` to see if it keeps any row, and leaves what that wrote to be cleared away.
    pub async fn probe(
        &mut self,
        probe: &Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<()> {
        let sorted = self.run_job(probe, asked, options).await;
        // Nobody resumes it. One that cannot be marked is cleared away after a day.
        let mark = self.batches.mark_lost(probe, self.version.metadata.uuid());
        let marked = match &sorted {
            Err(error) if error.kind() == ErrorKind::Outage => Ok(()),
            _ => self.client.interruptible(mark).await,
        };
        self.probe_found_rows = Some(sorted?.records > 0);
        marked
    }

    async fn run_job(
        &mut self,
        batch: &Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<Overview> {
        let reserved = self.reserved_dollars();
        let max_dollars = options
            .max_dollars
            .map(|it| ((it - reserved).max(0.0) * 1e9).round() / 1e9);
        let job = self.batches.job(batch, asked);
        let sorted = Box::pin(self.client.sort(
            &job,
            SortOptions {
                max_dollars,
                ..options
            },
        ))
        .await
        .map_err(|it| it.beside_other_costs(reserved))?;
        self.changed.bill += sorted.bill;
        Ok(sorted.manifest)
    }

    async fn sort(
        &mut self,
        batch: &Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<Sorted> {
        let manifest = self.run_job(batch, asked, options).await?;
        let describe = async {
            let (client, output) = (self.client, self.batches.output(&batch.id)?);
            let manifest = client.job(&output).result().await?;
            let statistics = client.statistics(&output, &manifest.files, &self.objects.stores);
            let (statistics, bill) = Box::pin(statistics).await?;
            self.changed.bill += bill;
            let folder = self.batches.folder(batch);
            Addition::new(batch, &folder, &manifest, statistics)
        };
        let addition = self.client.interruptible(describe).await?;
        Ok(Sorted { manifest, addition })
    }

    /// Says whether the commit of `batch` is this command's.
    pub async fn commit(
        &mut self,
        batch: &Batch,
        sorted: Option<&Sorted>,
        write: impl AsyncFn(&Self, Room, i64) -> Result<TableMetadataBuilder>,
    ) -> Result<bool> {
        let addition = sorted.and_then(|it| it.addition.as_ref());
        let left_out = sorted
            .map(|it| LeftOut::of(&it.manifest))
            .unwrap_or_default();
        // A catalog numbers a new order itself, and no requirement can hold it to the number that the files claim.
        for _ in 0..ORDER_OFFERS {
            let is_numbered = matches!(self.catalog, Catalog::Rest(_));
            let Some(next) = (addition.filter(|_| is_numbered))
                .and_then(|it| it.order_alone(&self.version, batch))
            else {
                break;
            };
            // The commit meets any lasting fault again.
            let _ = self.catalog.offer(&self.version, next).await;
            self.refresh().await?;
            if self.taken.overlaps(batch) {
                return Ok(false);
            }
        }
        // Each offer has its own snapshot, and any of them may yet win.
        let mut offered_ids = Vec::new();
        let mut patience = Patience::new(self.client.settings().patience);
        loop {
            let (base, id) = (self.version.clone(), snapshot::new_id());
            let room = match addition {
                Some(addition) => addition.room_in(&base, batch)?,
                None => Some(Room::unchanged(&base)),
            };
            let Some(room) = room else {
                return Ok(false);
            };
            let files = Vec::from_iter(room.files.iter().map(|it| it.file_path().to_owned()));
            let new_columns = schema::columns_after(&room.table, base.metadata.last_column_id());
            let next = write(self, Room { left_out, ..room }, id).await?;
            // A rollback can make room for it again, but any command may be deleting its files.
            if self.batches.is_lost(batch).await? {
                return Ok(false);
            }
            // This machine may have slept for days.
            if offered_ids.is_empty()
                && !self.has_seen_age
                && self.batches.has_aged(batch, &files).await?
            {
                self.has_seen_age = true;
                self.client.notice("the sorted files are over a day old, and may be removed as orphans; sorting again".to_owned());
                return Ok(false);
            }
            offered_ids.push(id);
            let offered = self
                .catalog
                .offer(&base, next.build().map_err(unfit)?)
                .await;
            self.refresh().await?;
            if self.taken.overlaps(batch) {
                let is_own = (offered_ids.iter())
                    .any(|&id| self.version.metadata.snapshot_by_id(id).is_some());
                self.changed.new_columns.extend(
                    new_columns
                        .into_iter()
                        .filter(|_| is_own && !batch.is_rewrite()),
                );
                if is_own {
                    let (files, rows) = batch
                        .unread
                        .as_ref()
                        .map_or((0, 0), |it| (it.files.len() as u64, it.rows));
                    self.changed.removed_files += files;
                    self.changed.removed += rows
                        + u64::from(batch.is_rewrite()) * (left_out.filtered + left_out.duplicates);
                }
                return Ok(is_own);
            }
            judge_offer((offered, self.version.url != base.url), &mut patience).await?;
        }
    }

    /// Clears away what can no longer be committed, as far as the store allows.
    pub async fn tidy(&mut self) {
        if let Err(error) = self.client.interruptible(self.clear_away()).await {
            self.client.notice(format!(
                "temporary files are left for the next run: {error}"
            ));
        }
    }

    pub async fn end(mut self) -> Changed {
        self.tidy().await;
        self.summary()
    }

    pub fn summary(self) -> Changed {
        let bill = self.bill();
        Changed {
            location: self.version.metadata.location().to_owned(),
            snapshot: self.version.metadata.current_snapshot_id(),
            metadata: self.version.url,
            bill,
            ..self.changed
        }
    }
}
