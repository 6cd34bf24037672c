//! `append`: adding to a table the rows of the files that it has not yet taken.

use std::path::Path;

use iceberg::spec::{Operation, TableMetadataBuilder};
use skysort_core::input::Roster;
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Location, Preview, Result, SortOptions};

use crate::addition::Room;
use crate::batch::{Batch, Batches};
use crate::layout::{is_blank, job_for};
use crate::session::{Changed, Session};
use crate::settings::DATA;
use crate::snapshot::{self, Draft};
use crate::taken::urls;
use crate::{Lake, typing};

impl Lake<'_> {
    /// Sorts those files of `spec` that the table has not taken, and commits them. The spec's OUTPUT is ignored.
    pub async fn append(&self, spec: &JobSpec, options: SortOptions) -> Result<Changed> {
        let begin = async {
            check(spec)?;
            let version = self.catalog.load_to_write().await?;
            let mut session = Session::begin(self, version, options).await?;
            Ok((
                self.list(&mut session, spec, options.max_dollars).await?,
                session,
            ))
        };
        let ((listed, asked), mut session) = self.client.interruptible(begin).await?;
        while let Some(batch) = self
            .client
            .interruptible(self.open_batch(&session, &listed, &asked))
            .await?
        {
            match batch.is_probe {
                true => session.probe(&batch, &asked, options).await?,
                false => (session.see_through(&batch, (&asked, options), add_snapshot)).await?,
            }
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
                if let all @ [first, ..] = &session.probes.unreadable[..] {
                    let count = all.len();
                    (self.client).notice(format!(
                        "{count} of those cannot be read for rows with other values: {first}"
                    ));
                }
            }
        }
        Ok(session.end().await)
    }

    /// Plans the sort that [`append`](Self::append) would do first, unless no file is new. It writes nothing.
    pub async fn preview_append(
        &self,
        spec: &JobSpec,
        options: SortOptions,
    ) -> Result<Option<(Location, Preview)>> {
        let find = async {
            check(spec)?;
            let version = self.catalog.load().await?.ok_or_else(|| {
                ErrorKind::Usage
                    .error("the table does not exist yet, so a dry run needs its --location")
            })?;
            let mut session = Session::begin(self, version, options).await?;
            let (listed, asked) = self.list(&mut session, spec, None).await?;
            let batch = next_batch(&session, &listed, &asked).await?;
            Ok((batch.map(|it| (it, asked)), session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }

    /// The files of `spec` that may be new, and that spec as any machine would give it.
    async fn list(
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
        asked: &JobSpec,
    ) -> Result<Option<Batch>> {
        let Some(mut batch) = next_batch(session, listed, asked).await? else {
            return Ok(None);
        };
        match session.objects.is_s3 {
            _ if batch.is_probe => {}
            false if batch.crcs.is_empty() => batch.add_crcs().await?,
            true if batch.stored_crcs.is_empty() => {
                batch.add_stored_crcs(&session.objects.stores).await?
            }
            _ => {}
        }
        session.batches.store(&batch).await?;
        Ok(Some(batch))
    }
}

fn check(spec: &JobSpec) -> Result<()> {
    match spec.order.by.is_empty() {
        true => Err(ErrorKind::Usage.error("a table needs the columns to sort by: pass --by")),
        false => Ok(()),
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
    asked: &JobSpec,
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
        let dropped = asked.transform.drop.iter().cloned();
        target.dropped =
            Vec::from_iter(dropped.filter(|it| session.taken.list.dropped.contains(it)));
    }
    let new = session.taken.rest_of(&session.objects, listed).await?;
    match typing::narrow(session, asked, job, new).await? {
        Some(fresh) => session.choose(fresh).await.map(Some),
        None => Ok(None),
    }
}

async fn add_snapshot(session: &Session<'_>, room: Room, id: i64) -> Result<TableMetadataBuilder> {
    let mut draft = Draft::new(&session.objects, &room.table, id);
    draft.add(room.spec_id, room.files, None).await?;
    let earlier = snapshot::manifests(&session.objects, &room.table)
        .await?
        .into_iter();
    draft
        .manifests
        .extend(earlier.filter(|it| it.has_added_files() || it.has_existing_files()));
    draft.finish(Operation::Append, room.next).await
}
