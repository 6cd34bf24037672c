//! Asking whether any row passes the condition in the files that it rules out by their folders.
//!
//! Those files stay new, so they need fit neither the table nor each other.

use std::path::Path;

use iceberg::spec::TableMetadata;
use skysort_core::input::{InputFile, Roster};
use skysort_core::spec::Order;
use skysort_core::table::{BadRowLimit, KeyRequest, is_same_name};
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result, SortOptions};

use super::Session;
use crate::batch::Batch;
use crate::layout::job_for;
use crate::schema;

/// The search for rows that the `job` for `table` would keep. It sorts by the folders' column `key`, and reads no more than
/// the `compared` columns.
pub fn job(
    table: &TableMetadata,
    (asked, job): (&JobSpec, &JobSpec),
    key: Option<String>,
    compared: &[String],
) -> Result<JobSpec> {
    let is_compared = |name: &str| compared.iter().any(|it| is_same_name(it, name));
    // The type that the user gives a key holds for the condition too.
    let mut by = asked.order.by.clone();
    by.retain(|it| it.key_type.is_some() && is_compared(&it.name));
    if by.is_empty() {
        by.extend(key.or(compared.first().cloned()).map(|name| KeyRequest {
            name,
            key_type: None,
            descending: false,
        }));
    }
    let order = Order {
        by,
        ..Order::default()
    };
    let mut search = job.clone();
    search.order = job_for(
        table,
        &JobSpec {
            order,
            ..asked.clone()
        },
    )?
    .order;
    (
        search.sink.partition_by,
        search.sink.keeps_partition_columns,
    ) = (Vec::new(), false);
    let edits = &mut search.transform;
    edits.select = Vec::from_iter(search.order.by.iter().map(|it| it.name.clone()));
    (edits.drop, edits.join_spellings) = (Vec::new(), true);
    edits.types.retain(|it| is_compared(&it.name));
    // A row that cannot be read could not be appended either.
    (edits.max_bad_rows, edits.allow_cut_files) = (Some(BadRowLimit::Percent(100.0)), true);
    if let Some(target) = &mut search.sink.target {
        (target.columns, target.is_search) = (schema::optional_columns(table)?, true);
        target.withheld.clear();
    }
    Ok(search)
}

impl Session<'_> {
    /// Sorts a `probe` to see if it keeps any row. A search whose files one job cannot read together is divided.
    pub async fn probe(
        &mut self,
        probe: Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<()> {
        let is_search = probe.spec.sink.target.iter().any(|it| it.is_search);
        let spec = probe.spec.clone();
        let limited = if is_search { &spec } else { asked };
        let (mut probe, mut rest) = (probe, Vec::new());
        loop {
            match self.keeps_rows(&probe, limited, options).await {
                Err(error) if is_search && error.kind() == ErrorKind::Input => {
                    rest.extend(divided(&probe.roster).ok_or_else(|| {
                        ErrorKind::Input.error(format!(
                            "{error}\n--where rules out this file by its folders, but its rows may have such a column \
                             themselves. To leave it unread, pass --exclude"
                        ))
                    })?);
                }
                found => {
                    if found? {
                        self.probe_found_rows = Some(true);
                        return Ok(());
                    }
                }
            }
            let Some(roster) = rest.pop() else {
                self.probe_found_rows = Some(false);
                return Ok(());
            };
            probe = Batch::new(asked, spec.clone(), roster, &self.version, None).into_probe();
            self.client
                .interruptible(self.batches.store(&probe))
                .await?;
        }
    }

    /// Sorts `probe`, and leaves what that wrote to be cleared away.
    async fn keeps_rows(
        &mut self,
        probe: &Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<bool> {
        let sorted = self.run_job(probe, asked, options).await;
        // Nobody resumes it. One that cannot be marked is cleared away after a day.
        let mark = self.batches.mark_lost(probe, self.lost_mark());
        let marked = match &sorted {
            Err(error) if error.kind() == ErrorKind::Outage => Ok(()),
            _ => self.client.interruptible(mark).await,
        };
        let has_rows = sorted?.records > 0;
        marked.map(|()| has_rows)
    }
}

/// The files of `roster` that have the extension of its first and the others, or else its halves, unless it has only one.
fn divided(roster: &Roster) -> Option<[Roster; 2]> {
    let [first, _, ..] = &roster.files[..] else {
        return None;
    };
    let is_alike =
        |it: &InputFile| Path::new(&it.path).extension() == Path::new(&first.path).extension();
    let (mut some, mut others): (Vec<_>, Vec<_>) = roster.files.iter().cloned().partition(is_alike);
    if others.is_empty() {
        others = some.split_off(some.len() / 2);
    }
    Some([others, some].map(|files| Roster {
        files,
        ..roster.clone()
    }))
}
