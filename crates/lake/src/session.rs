//! One command's work on a table: sorting a batch, committing it, and clearing away those that have lost.

mod budget;
mod clearing;
mod commit;
pub mod search;
mod verdict;

use std::collections::HashSet;

use iceberg::spec::TableMetadataBuilder;
use skysort_core::input::Roster;
use skysort_engine::cost::Bill;
use skysort_engine::result::{Manifest, Overview};
use skysort_engine::spec::JobSpec;
use skysort_engine::{Client, Error, ErrorKind, Location, Preview, Remedy, Result, SortOptions};
use uuid::Uuid;

pub use self::clearing::LateOffers;
use self::verdict::Loss;
pub use self::verdict::Verdict;
use crate::addition::{Addition, LeftOut, Room};
use crate::batch::{Batch, Batches};
use crate::catalog::{Catalog, Version};
use crate::objects::Objects;
use crate::taken::{Taken, urls};
use crate::{Lake, duplicates, readable, unfit};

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
    /// The condition of `append --replace`.
    pub replaced: Option<String>,
    changed: Changed,
    /// The ids of the batches that it has worked on, and whether as inherited ones.
    tried: HashSet<(String, bool)>,
    /// The ids of those that it has seen committed, or found to remove no row.
    ended: HashSet<String>,
    /// The ids of the drafts that it has sorted.
    drafts: Vec<String>,
    /// Whether it has given one up for its age. It does so only once, since a sort may simply take that long.
    has_seen_age: bool,
}

impl<'a> Session<'a> {
    /// A session that may sort for this `version` of the table.
    pub async fn begin(lake: &'a Lake<'a>, version: Version, options: SortOptions) -> Result<Self> {
        let mut session = Self::open(lake, version).await?;
        let version = &session.version;
        // What would refuse any commit is to refuse the sort.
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
            replaced: None,
            changed: Changed::default(),
            tried: HashSet::new(),
            ended: HashSet::new(),
            drafts: Vec::new(),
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
        self.ended.contains(&batch.id)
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

    /// Does `step`, and again on a later version if the snapshot that it reads has expired meanwhile.
    pub async fn on_current<T>(&mut self, step: impl AsyncFn(&Self) -> Result<T>) -> Result<T> {
        loop {
            match self.client.interruptible(step(self)).await {
                Err(error) => self.outlive_expiry(error).await?,
                done => return done,
            }
        }
    }

    /// Loads a later version if `error` may be of a file that has gone with an expired snapshot. Otherwise fails with it.
    async fn outlive_expiry(&mut self, error: Error) -> Result<()> {
        if !matches!(error.kind(), ErrorKind::Damaged | ErrorKind::Input) {
            return Err(error);
        }
        let seen = Vec::from_iter(self.version.metadata.snapshots().map(|it| it.snapshot_id()));
        self.refresh().await?;
        match (seen.iter()).any(|&it| self.version.metadata.snapshot_by_id(it).is_none()) {
            true => Ok(()),
            false => Err(error),
        }
    }

    /// The table's open batches. Only one that began in a folder has any from before its creation.
    async fn open_batches(&self) -> Result<Vec<Batch>> {
        let is_folder = matches!(self.catalog, Catalog::Folder(_))
            || (self.version.metadata.properties()).contains_key(crate::catalog::MOVED);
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
                && !self.batches.is_old(&earlier).await?
                && self.batches.has_begun(&earlier.id).await?
            {
                (earlier.is_inherited, earlier.is_sieved) = (true, true);
                if matches!(self.judge(&earlier).await?, Verdict::Possible) {
                    return Ok(earlier);
                }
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
        self.refresh().await?;
        let commit = async {
            let sorted = match sorted {
                Ok(sorted) => sorted,
                Err(error) => return self.fail(batch, error).await,
            };
            let is_futile = batch.is_rewrite()
                && LeftOut::of(&sorted.manifest).all() == 0
                && batch.unread.as_ref().is_some_and(|it| it.files.is_empty());
            if is_futile {
                // Every command that sorts it finds the same, so none offers it.
                self.ended.insert(batch.id.clone());
                self.batches.mark_lost(batch, self.lost_mark()).await?;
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
        match client.interruptible(commit).await {
            Err(error) if error.kind() == ErrorKind::Cancelled => Err(error),
            // Its files may fit together with those that have come since.
            Err(error) if batch.is_inherited && !error.is_resumable() => self.refresh().await,
            done => done,
        }
    }

    /// Fails with the `error` of the sort of `batch`, unless that batch is over. Whoever has committed it or won over it may
    /// have ended its job, or deleted the files that it reads.
    async fn fail(&mut self, batch: &Batch, error: Error) -> Result<()> {
        match self.on_current(async |it| it.judge(batch).await).await? {
            Verdict::Committed => _ = self.ended.insert(batch.id.clone()),
            Verdict::Lost(loss @ Loss::Cancelled) => self.give_up(batch, loss)?,
            Verdict::Lost(_) => {}
            Verdict::Possible
                if error.kind() == ErrorKind::Damaged && error.remedies().is_empty() =>
            {
                return Err(error.with_remedy(Remedy::Restart));
            }
            Verdict::Possible => return Err(error),
        }
        Ok(())
    }

    /// Sorts a `draft`, which is never committed, and gives its result. If the sort fails once the batch that it is `made_of`
    /// has lost, it gives nothing.
    pub async fn draft(
        &mut self,
        draft: &Batch,
        (asked, options): (&JobSpec, SortOptions),
        made_of: &Batch,
    ) -> Result<Option<Manifest>> {
        let (client, output) = (self.client, self.batches.output(&draft.id)?);
        client.interruptible(self.check_drafts()).await?;
        self.drafts.push(draft.id.clone());
        client.interruptible(self.batches.store(draft)).await?;
        let sorted = async {
            self.run_job(draft, asked, options).await?;
            client.interruptible(client.job(&output).result()).await
        };
        match sorted.await {
            Err(error) if !matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::Outage) => {
                self.refresh().await?;
                self.fail(made_of, error).await.map(|()| None)
            }
            sorted => sorted.map(Some),
        }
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
        let manifest = duplicates::recounted(manifest, batch);
        Ok(Sorted { manifest, addition })
    }

    /// Clears away what can no longer be committed, as far as the store allows.
    pub async fn tidy(&mut self) {
        let (client, clear) = (self.client, self.clear_away(LateOffers::Await));
        if let Err(error) = client.interruptible(clear).await {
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
