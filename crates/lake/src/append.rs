//! `append`: adding to a table the rows of the files that it has not yet taken.

use iceberg::spec::{Operation, TableMetadataBuilder};
use skysort_core::input::Roster;
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Location, Preview, Result, SortOptions};

use crate::Lake;
use crate::addition::Room;
use crate::batch::Batch;
use crate::layout::job_for;
use crate::session::{Changed, Session};
use crate::snapshot::{self, Draft};

impl Lake<'_> {
    /// Sorts those files of `spec` that the table has not taken, and commits them. The spec's OUTPUT is ignored.
    pub async fn append(&self, spec: &JobSpec, options: SortOptions) -> Result<Changed> {
        let begin = async {
            check(spec)?;
            let version = self.catalog.load_to_write().await?;
            let session = Session::begin(self, version).await?;
            Ok((self.list(&session, spec).await?, session))
        };
        let ((listed, asked), mut session) = self.client.interruptible(begin).await?;
        while let Some(batch) = self
            .client
            .interruptible(self.open_batch(&session, &listed, &asked))
            .await?
        {
            session
                .see_through(&batch, (&asked, options), add_snapshot)
                .await?;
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
            let session = Session::begin(self, version).await?;
            let (listed, asked) = self.list(&session, spec).await?;
            let batch = next_batch(&session, &listed, &asked).await?;
            Ok((batch.map(|it| (it, asked)), session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }

    /// All the files of `spec`, and that spec as any machine would give it.
    async fn list(&self, session: &Session<'_>, spec: &JobSpec) -> Result<(Roster, JobSpec)> {
        let mut spec = spec.clone();
        (spec.sink.output, spec.sink.to_parquet) = (session.batches.0.url(""), true);
        let asked = self.client.check(&spec).await?;
        Ok((
            self.client.roster(&asked, &session.objects.stores).await?,
            asked,
        ))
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
        if !session.objects.is_s3 && batch.crcs.is_empty() {
            batch.add_crcs().await?;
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

/// The batch of `listed` files to work on, unless none are new.
async fn next_batch(
    session: &Session<'_>,
    listed: &Roster,
    asked: &JobSpec,
) -> Result<Option<Batch>> {
    let job = job_for(&session.version.metadata, asked)?;
    let new = session.taken.rest_of(listed).await?;
    if new.files.is_empty() {
        return Ok(None);
    }
    session
        .choose(asked, Batch::new(asked, job, new, &session.version))
        .await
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
