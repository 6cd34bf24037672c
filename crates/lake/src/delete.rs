//! `delete`: removing the rows that satisfy a condition, by rewriting the files that can hold any.

use std::collections::HashSet;

use skysort_core::table::InPlace;
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result, SortOptions};
use skysort_tables::{Matching, Predicate};

use crate::Lake;
use crate::batch::Batch;
use crate::rewrite::{Rewriting, Unread};
use crate::runs::Scan;
use crate::selection::Selector;
use crate::session::{Changed, Planned, Session};
use crate::{snapshot, splicing};

impl Lake<'_> {
    /// Commits a snapshot without the rows that satisfy `condition`, which is SQL. It deletes no file.
    pub async fn delete(
        &self,
        condition: &str,
        how: &Rewriting,
        options: SortOptions,
    ) -> Result<Changed> {
        let mut session = self
            .client
            .interruptible(self.begin_on_existing(options, false))
            .await?;
        while let Some((batch, asked)) = session
            .on_current(async |it| next_batch(it, condition, how).await)
            .await?
        {
            session
                .rewrite(&batch, (&asked, options), |_| Ok(()))
                .await?;
            // The bounds of the new files can hold such rows too, so only a batch that has not ended leads to another.
            if session.has_ended(&batch) {
                break;
            }
        }
        Ok(session.end().await)
    }

    /// Plans what [`delete`](Self::delete) would do. It writes nothing.
    pub async fn preview_delete(
        &self,
        condition: &str,
        how: &Rewriting,
        options: SortOptions,
    ) -> Result<Planned> {
        let find = async {
            let session = self.begin_on_existing(options, true).await?;
            Ok((next_batch(&session, condition, how).await?, session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }
}

/// The batch to work on, and what was asked for, unless no file can hold a row that satisfies `condition`.
async fn next_batch(
    session: &Session<'_>,
    condition: &str,
    how: &Rewriting,
) -> Result<Option<(Batch, JobSpec)>> {
    let (objects, table) = (&session.objects, &session.version.metadata);
    let mut selector = Selector::new(table, "--where", condition)?;
    let contents = snapshot::contents_with(objects, table, &selector.ids()).await?;
    let scan = Scan::new(objects, table, &contents)?;
    let mut unread = Unread {
        condition: condition.to_owned(),
        ..Unread::default()
    };
    let mut to_read = HashSet::new();
    for (url, &file) in &scan.entries {
        match selector.matching(file) {
            Matching::None => {}
            // Where a job can apply the delete files, this machine need not download them to count the rows.
            Matching::All if !selector.is_of_columns() || !scan.has_deletes(file) => {
                unread.files.insert(url.clone());
                unread.rows += file.rows;
            }
            _ if selector.is_of_columns() => _ = to_read.insert(url),
            _ => {
                return Err(ErrorKind::Usage.error(format!(
                    "--where names partitions, and they do not tell whether it holds of {url}. Compare the columns \
                     that they are made from instead"
                )));
            }
        }
    }
    if to_read.is_empty() && unread.files.is_empty() {
        return Ok(None);
    }
    let mut asked = how.written();
    asked.transform.condition = Some(Predicate::complement(condition));
    let mut files = scan.dataset(Some(&[]), i64::MAX)?;
    let folder = files.folder.clone();
    files.retain(|it| to_read.contains(&format!("{folder}{}", it.pin.path)));
    // Each file's rows have one key, which is its place. So they keep their order, whichever that is.
    let complete = |job: &mut JobSpec| {
        splicing::write_into(job, |it| it.in_place = Some(InPlace {}));
        job.order.by = Vec::from_iter(job.sink.partition_by.last().map(|it| it.key.clone()));
    };
    let fresh = session
        .rewrite_of((&scan, files), table, &asked, complete)
        .await?;
    let unread = session.without_deleted(unread).await?;
    Ok(Some((session.choose(fresh.removing(unread)).await?, asked)))
}
