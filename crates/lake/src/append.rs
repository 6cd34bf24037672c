//! `append`: adding to a table the rows of the files that it has not yet taken.

use std::path::Path;

use iceberg::spec::{ManifestFile, Operation, TableMetadataBuilder};
use skysort_core::input::Roster;
use skysort_core::shell;
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result, SortOptions};

use crate::addition::Room;
use crate::batch::{Batch, Batches};
use crate::catalog::Version;
use crate::feed::{Feed, Inheriting};
use crate::layout::{is_blank, job_for};
use crate::session::{Changed, Planned, Session};
use crate::settings::DATA;
use crate::snapshot::{self, Draft};
use crate::taken::{Taken, urls};
use crate::{Lake, folders};

/// How files are to be appended.
#[derive(Clone, Debug, Default)]
pub struct Appending {
    /// Whether the user says that the rows which the table has from other writers are from none of the files.
    pub is_all_new: bool,
    /// What it does about the options that the table has stored.
    pub inheriting: Inheriting,
    /// What the rows satisfy, in SQL, whose place the new ones take, if they are to take any's.
    pub replaced: Option<String>,
    /// The options of its sorts.
    pub options: SortOptions,
}

impl Lake<'_> {
    /// Sorts those files of `spec` that the table has not taken, and commits them. The spec's OUTPUT is ignored.
    pub async fn append(&self, spec: &JobSpec, how: Appending) -> Result<Changed> {
        let options = how.options;
        let begin = async {
            let version = self.catalog.load_to_write().await?;
            let (mut session, feed) = self.begin(version, spec, how).await?;
            let listed = self
                .list(&mut session, &feed.spec, options.max_dollars)
                .await?;
            Ok((listed, session, feed))
        };
        let ((listed, asked), mut session, feed) = self.client.interruptible(begin).await?;
        let open = async |it: &Session<'_>| self.open_batch(it, &listed, (&asked, &feed)).await;
        while let Some(batch) = session.on_current(open).await? {
            if batch.is_probe {
                session.probe(batch, &asked, options).await?;
                continue;
            }
            let write = async |session: &Session<'_>, room, id| {
                add_snapshot(session, (&batch, Some(&feed)), room, id).await
            };
            (session.see_through(&batch, (&asked, options), write)).await?;
            if batch.unread.is_some() && session.has_ended(&batch) {
                break;
            }
        }
        let is_due = feed.is_due(&session.version.metadata);
        if is_due || session.taken.is_stale(&session.version) {
            let note = session.store_list(&asked, Roster::default(), is_due.then_some(&feed));
            self.client.interruptible(note).await?;
        }
        if asked.transform.condition.is_some() {
            let left = self
                .client
                .interruptible(session.taken.rest_of(&session.objects, &listed))
                .await?;
            if let Some((first, _)) = urls(&left).next() {
                self.client.notice(format!(
                    "--where rules out {} of the files by their folders, such as {first}; they stay new",
                    left.files.len()
                ));
            }
        }
        Ok(session.end().await)
    }

    /// Plans the sort that [`append`](Self::append) would do first, unless no file is new. It writes nothing.
    pub async fn preview_append(&self, spec: &JobSpec, how: Appending) -> Result<Planned> {
        let options = how.options;
        let find = async {
            let version = self.catalog.load().await?.ok_or_else(|| {
                ErrorKind::Usage
                    .error("the table does not exist yet, so a dry run needs its --location")
            })?;
            let (mut session, feed) = self.begin(version, spec, how).await?;
            let (listed, asked) = self.list(&mut session, &feed.spec, None).await?;
            let mut batch = next_batch(&session, &listed, (&asked, &feed)).await?;
            if let Some(probe) = batch.as_ref().filter(|it| it.is_probe) {
                let files = &probe.roster.files;
                self.client.notice(format!(
                    "the run first searches {} files of {} bytes that --where rules out by their folders; this plan is for \
                     the case that no row there satisfies it",
                    files.len(),
                    files.iter().map(|it| it.bytes).sum::<u64>()
                ));
                session.probe_found_rows = Some(false);
                batch = next_batch(&session, &listed, (&asked, &feed)).await?;
            }
            Ok((batch.map(|it| (it, asked)), session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }

    /// Fails if the table has rows, and nothing says which files they are from.
    async fn begin(
        &self,
        version: Version,
        spec: &JobSpec,
        how: Appending,
    ) -> Result<(Session<'_>, Feed)> {
        let feed = Feed::new(&version.metadata, spec, how.inheriting)?;
        let inherited = Vec::from_iter(feed.inherited.options().into_iter().map(shell::quoted));
        if !inherited.is_empty() {
            self.client
                .notice(format!("inherited from the table: {}", inherited.join(" ")));
        }
        let mut session = Session::begin(self, version, how.options).await?;
        let (objects, version) = (&session.objects, &session.version);
        let taken = Taken::of(objects, version).await?;
        if !taken.has_files() && !how.is_all_new {
            let manifests = snapshot::manifests(objects, &version.metadata).await?;
            if manifests.iter().any(has_files) {
                return Err(ErrorKind::Usage.error(
                    "the table has rows, but no list of the files that they came from, so this could double them. \
                     If it has the rows of no file in INPUT, pass --all-new this once. Otherwise first run this \
                     command with --mark-taken, and choose the files that it has with --include",
                ));
            }
        }
        (session.taken, session.replaced) = (taken, how.replaced);
        Ok((session, feed))
    }

    /// The files of `spec` that may be new, and that spec as any machine would give it.
    pub(crate) async fn list(
        &self,
        session: &mut Session<'_>,
        spec: &JobSpec,
        limit: Option<f64>,
    ) -> Result<(Roster, JobSpec)> {
        let mut spec = spec.clone();
        (spec.sink.output, spec.sink.to_parquet) = (session.batches.table.url(""), true);
        let mut asked = self.client.check(&spec).await?;
        for input in &mut asked.source.inputs {
            *input = session.objects.usual_spelling(input).await?;
        }
        self.client.check_unseen_logs(&asked).await?;
        let listed = session.list(&asked, limit).await?;
        (session.taken.follow_links(&spec.source.inputs, &listed)).await?;
        let Batches { table, data, .. } = &session.batches;
        check_apart(&listed, [table.url(DATA), data.url("")])?;
        Ok((listed, asked))
    }

    async fn open_batch(
        &self,
        session: &Session<'_>,
        listed: &Roster,
        asked: (&JobSpec, &Feed),
    ) -> Result<Option<Batch>> {
        let Some(mut batch) = next_batch(session, listed, asked).await? else {
            return Ok(None);
        };
        if !batch.is_probe {
            batch.add_crcs(&session.objects).await?;
        }
        session.record_replacement(&batch).await?;
        session.batches.store(&batch).await?;
        Ok(Some(batch))
    }
}

/// Fails if any of the `listed` files lies in the table's own `data` folders.
fn check_apart(listed: &Roster, data: [String; 2]) -> Result<()> {
    let real = |url: &str| {
        let local = Some(Path::new(url)).filter(|it| it.is_absolute());
        (local.and_then(|it| it.canonicalize().ok())).unwrap_or_else(|| url.into())
    };
    let data = data.map(|it| real(&it));
    match urls(listed).find(|(url, _)| real(url).ancestors().any(|it| data.iter().any(|own| own == it))) {
        Some((url, _)) => Err(ErrorKind::Input.error(format!(
            "{url} lies among the table's own files, whose rows it has already. Keep new files outside its data/ folder"
        ))),
        None => Ok(()),
    }
}

/// The batch of `listed` files to work on, unless none are new.
async fn next_batch(
    session: &Session<'_>,
    listed: &Roster,
    (asked, feed): (&JobSpec, &Feed),
) -> Result<Option<Batch>> {
    let table = &session.version.metadata;
    let mut job = asked.clone();
    if is_blank(table) && job.sink.partition_by.is_empty() {
        let first = session.taken.list.first_partitions.iter();
        job.sink.partition_by = first
            .map(|it| it.parse().map_err(crate::unfit))
            .collect::<Result<_>>()?;
    }
    let mut job = job_for(table, &job)?;
    if let Some(target) = &mut job.sink.target {
        feed.describe(table, &session.taken.list, target);
    }
    let new = session.taken.rest_of(&session.objects, listed).await?;
    let fresh = folders::narrow(session, asked, job, new).await?;
    match session.replacing(fresh, asked).await? {
        Some(fresh) => session.choose(fresh).await.map(Some),
        None => Ok(None),
    }
}

impl Session<'_> {
    /// Stores the list of taken files again, with these `files` of a command that has `asked` so, and adds no rows.
    /// Says whether it has, which it has not if a rival has taken any of the files.
    pub(crate) async fn note(&mut self, asked: &JobSpec, files: Roster) -> Result<bool> {
        self.store_list(asked, files, None).await
    }

    /// As [`note`](Self::note), and stores the options of any `feed` too.
    async fn store_list(
        &mut self,
        asked: &JobSpec,
        files: Roster,
        feed: Option<&Feed>,
    ) -> Result<bool> {
        let mut batch = Batch::new(asked, JobSpec::default(), files, &self.version, None);
        batch.add_crcs(&self.objects).await?;
        let write = async |session: &Session<'_>, room, id| {
            add_snapshot(session, (&batch, feed), room, id).await
        };
        self.commit(&batch, None, write).await
    }
}

fn has_files(manifest: &ManifestFile) -> bool {
    manifest.has_added_files() || manifest.has_existing_files()
}

/// Adds the snapshot that has the files of `room` too, and the list that has those of `batch`. A catalog has no
/// condition on properties, so even a batch of no rows moves the main branch.
async fn add_snapshot(
    session: &Session<'_>,
    (batch, feed): (&Batch, Option<&Feed>),
    room: Room,
    id: i64,
) -> Result<TableMetadataBuilder> {
    let (objects, table) = (&session.objects, &room.table);
    let mut draft = Draft::new(objects, table, id);
    let operation = match &batch.unread {
        Some(unread) => (session
            .keep_unreplaced(&mut draft, (batch, unread), &room)
            .await)
            .map(|()| Operation::Overwrite)?,
        None => Operation::Append,
    };
    let mut next = room.next;
    if let Some(feed) = feed {
        next = feed.add_to(next, table)?;
    }
    let ((), earlier, (next, kept)) = tokio::try_join!(
        draft.add(room.spec_id, room.files),
        snapshot::manifests(objects, table),
        session.taken.add_to(next, batch, objects, table)
    )?;
    draft.manifests.extend(
        earlier
            .into_iter()
            .filter(|it| batch.unread.is_none() && has_files(it)),
    );
    draft.finish(operation, next, kept).await
}
