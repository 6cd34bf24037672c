//! Offering a batch to its table until it is committed or lost.

use iceberg::spec::TableMetadataBuilder;
use skysort_engine::{Error, ErrorKind, Result};

use super::{Session, Sorted, Verdict};
use crate::addition::{LeftOut, Room};
use crate::batch::{Batch, Offer};
use crate::catalog::{Catalog, judge_offer};
use crate::patience::Patience;
use crate::{commits, name_mapping, schema, snapshot, unfit};

/// How often a catalog is offered a new sort order by itself, before that goes with the commit.
const ORDER_OFFERS: usize = 3;

impl Session<'_> {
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
        let is_catalog = matches!(self.catalog, Catalog::Rest(_));
        // A catalog numbers a new order itself, and no requirement can hold it to the number that the files claim.
        let mut order_offers = ORDER_OFFERS * usize::from(is_catalog);
        // Each offer has its own snapshot and new columns, and any of them may yet win.
        let mut offered = Vec::new();
        let mut patience = Patience::new(self.client.settings().patience);
        loop {
            match self.on_current(async |it| it.judge(batch).await).await? {
                Verdict::Committed => break,
                Verdict::Lost(loss) => return self.give_up(batch, loss).map(|()| false),
                Verdict::Possible => self.check_drafts().await?,
            }
            let (base, id) = (self.version.clone(), snapshot::new_id());
            let order = addition.filter(|_| order_offers > 0);
            if let Some(next) = order.and_then(|it| it.order_alone(&base, batch)) {
                order_offers -= 1;
                // The commit meets any lasting fault again.
                let _ = self.catalog.offer(&base, next).await;
                self.refresh().await?;
                continue;
            }
            let room = match addition {
                Some(addition) => addition.room_in(&base, batch)?,
                None => Some(Room::unchanged(&base)),
            };
            let Some(room) = room else {
                return Ok(false);
            };
            let files = Vec::from_iter(room.files.iter().map(|it| it.file_path().to_owned()));
            let new_columns = schema::columns_after(&room.table, base.metadata.last_column_id());
            let written = async {
                name_mapping::check(&self.objects, &base.metadata, &room.table).await?;
                write(self, Room { left_out, ..room }, id).await
            };
            let next = match written.await {
                Ok(next) => commits::add(next, &base.metadata, (&batch.id, id))?,
                Err(error) => {
                    self.outlive_expiry(error).await?;
                    continue;
                }
            };
            // This machine may have slept for days.
            if !self.has_seen_age && self.batches.has_aged(batch, &files).await? {
                self.has_seen_age = true;
                self.client.notice("the sorted files are over a day old, and may be removed as orphans; sorting again".to_owned());
                return Ok(false);
            }
            // To cancel a draft ends what follows from it, so this counts as an offer of each draft too.
            let ids = sorted.map(|_| &batch.id).into_iter().chain(&self.drafts);
            let marks = Vec::from_iter(ids.map(|it| Offer {
                batch: it.clone(),
                sequence_number: base.metadata.last_sequence_number(),
                snapshot: id,
            }));
            for mark in &marks {
                self.batches.mark_offer(mark).await?;
            }
            let is_lost = sorted.is_some() && self.batches.lost_mark(&batch.id).await?.is_some();
            if is_lost || self.cancelled_draft().await?.is_some() {
                self.batches.unmark_offers(&marks).await?;
                self.refresh().await?;
                continue;
            }
            offered.push((id, new_columns));
            let next = next.build().map_err(unfit)?;
            let answer = self.catalog.offer(&base, next).await;
            self.refresh().await?;
            if !self.has_won(&batch.id) {
                // A catalog is sent each offer once, so its refusal is final too. A store's may be of a second try.
                let is_final = |it: &Error| is_catalog && it.kind() != ErrorKind::Outage;
                if answer.as_ref().err().is_none_or(is_final) {
                    self.batches.unmark_offers(&marks).await?;
                }
                judge_offer((answer, self.version.url != base.url), &mut patience).await?;
                self.refresh().await?;
            }
        }
        self.ended.insert(batch.id.clone());
        let is_own = |(id, _): &(i64, _)| commits::has_snapshot(&self.version.metadata, *id);
        let Some((_, new_columns)) = offered.into_iter().find(is_own) else {
            return Ok(false);
        };
        match batch.is_rewrite() {
            true => self.changed.removed += left_out.filtered + left_out.duplicates,
            false => self.changed.new_columns.extend(new_columns),
        }
        if let Some(unread) = &batch.unread {
            self.changed.removed_files += unread.files.len() as u64;
            self.changed.removed += unread.rows;
        }
        Ok(true)
    }
}
