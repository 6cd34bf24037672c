//! `append --mark-taken`: noting that a table has the rows of some files already.

use std::collections::HashSet;

use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result, SortOptions};

use crate::Lake;
use crate::session::Changed;
use crate::taken::{Taken, urls};

impl Lake<'_> {
    /// Has the table take the files of `spec` without their rows, unless this `is_preview`. Gives the URLs of those
    /// that it lacked. If the table's list of taken files is lost, they begin a new one.
    pub async fn mark_taken(
        &self,
        spec: &JobSpec,
        options: SortOptions,
        is_preview: bool,
    ) -> Result<(Vec<String>, Changed)> {
        if spec.transform.condition.is_some() {
            return Err(ErrorKind::Usage.error(
                "--mark-taken marks whole files, so it takes no --where; choose them with --include",
            ));
        }
        // No row is read, but only a job with a key lists its files as a table's.
        let mut spec = spec.clone();
        if spec.order.by.is_empty() {
            spec.order.by.extend("key".parse());
        }
        let find = async {
            let mut session = self.begin_on_existing(options, is_preview).await?;
            let (objects, version) = (&session.objects, &session.version);
            session.taken = match Taken::in_place_of_lost(objects, version).await? {
                Some(blank) => {
                    let notice = "the table's list of taken files is lost, so every file that is not marked now counts as new";
                    self.client.notice(notice.to_owned());
                    blank
                }
                None => Taken::of(objects, version).await?,
            };
            let (listed, asked) = self.list(&mut session, &spec, options.max_dollars).await?;
            Ok((session, listed, asked))
        };
        let (mut session, listed, asked) = self.client.interruptible(find).await?;
        let named = HashSet::<_>::from_iter(
            asked
                .source
                .inputs
                .iter()
                .map(|it| it.trim_end_matches('/')),
        );
        if asked.source.filter.include.is_empty()
            && let Some((url, _)) = urls(&listed).find(|(url, _)| !named.contains(&**url))
        {
            return Err(ErrorKind::Usage.error(format!(
                "--mark-taken leaves a file's rows out for good, so it marks no folder unasked, and INPUT has {url}. \
                 Name the files as INPUTs, or choose them with --include; --include '*' chooses all"
            )));
        }
        let mark = async {
            // A rival may take some of the files meanwhile, which leaves the others for the next round.
            loop {
                let new = session.taken.rest_of(&session.objects, &listed).await?;
                let marked = Vec::from_iter(urls(&new).map(|(url, _)| url));
                let is_done =
                    is_preview || marked.is_empty() && !session.taken.is_stale(&session.version);
                if is_done || session.note(&asked, new).await? {
                    return Ok(marked);
                }
            }
        };
        let marked = self.client.interruptible(mark).await?;
        Ok((marked, session.summary()))
    }
}
