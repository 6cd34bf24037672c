//! The marks by which a command that commits a batch and one that gives it up see each other.
//!
//! The first stores a mark of its *offer*, then looks for a mark of *loss*, and only then offers. The second stores that,
//! and then lists the offers. So either no offer follows, or the second knows of it. An offer cannot win once the table's
//! sequence number has passed the one that it built on.

use skysort_engine::Result;
use skysort_engine::store::{END, StoreError};
use uuid::Uuid;

use super::{Batch, Batches, OPEN};
use crate::objects::create;

const LOST: &str = "_skysort/lost-";
const OFFERED: &str = "_skysort/offered-";
/// A mark of loss has its table's UUID, unless there was no table yet, and then this if a user has asked for it.
const CANCELLED: &str = " cancelled";

/// Says for good that a batch is lost, since its job may go on writing at any later time.
#[derive(Clone, Copy, Default)]
pub struct LostMark {
    pub table: Option<Uuid>,
    pub is_cancelled: bool,
}

/// An offer of a batch that may have been sent.
pub struct Offer {
    pub batch: String,
    /// The table's sequence number in the version that the offer built on.
    pub sequence_number: i64,
    /// The id of the snapshot that it adds.
    pub snapshot: i64,
}

impl LostMark {
    fn encode(self) -> Vec<u8> {
        let table = self.table.map(|it| it.to_string()).unwrap_or_default();
        (table + if self.is_cancelled { CANCELLED } else { "" }).into_bytes()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let table = text.trim_end_matches(CANCELLED);
        Some(Self {
            table: match table {
                "" => None,
                uuid => Some(uuid.parse().ok()?),
            },
            is_cancelled: table != text,
        })
    }

    fn is_of(self, table: Option<Uuid>) -> bool {
        self.table.is_none_or(|it| Some(it) == table)
    }
}

impl Offer {
    fn name(&self) -> String {
        format!(
            "{OFFERED}{}-{}-{}",
            self.batch, self.sequence_number, self.snapshot
        )
    }
}

impl Batches {
    /// Stores `mark` for `batch`. No other mark takes the place of a cancellation.
    pub async fn mark_lost(&self, batch: &Batch, mark: LostMark) -> Result<()> {
        let is_enough = |found: &[u8]| {
            LostMark::decode(found)
                .is_some_and(|it| it.is_cancelled || it.is_of(mark.table) && !mark.is_cancelled)
        };
        let name = format!("{LOST}{}", batch.id);
        create(&self.table, &name, mark.encode(), is_enough).await
    }

    pub async fn unmark(&self, id: &str) -> Result<()> {
        Ok(self.table.delete(&[format!("{LOST}{id}")]).await?)
    }

    /// The mark of the batch with this `id`, if it has one. A damaged mark is of no table.
    pub async fn lost_mark(&self, id: &str) -> Result<Option<LostMark>> {
        let name = format!("{LOST}{id}");
        let Some(head) = self.table.head(&name).await? else {
            return Ok(None);
        };
        let damaged = LostMark {
            table: Some(Uuid::nil()),
            is_cancelled: false,
        };
        if head.bytes == 0 {
            return Ok(Some(LostMark::default()));
        }
        match self.table.fetch_unsealed(&name, 0..END).await {
            Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Ok(Some(damaged)),
            bytes => Ok(LostMark::decode(&bytes?).or(Some(damaged))),
        }
    }

    /// The ids of those lost batches of `table` that are closed, and have a folder.
    pub async fn lost_with_files(&self, table: Uuid) -> Result<Vec<String>> {
        let (marks, mut ids) = (self.table.objects(LOST).await?, Vec::new());
        if marks.is_empty() {
            return Ok(ids);
        }
        let folders = self.folders().await?;
        for mark in marks {
            let id = &mark.path[LOST.len()..];
            if folders.contains(&format!("{id}/"))
                && (self.lost_mark(id).await?).is_some_and(|it| it.is_of(Some(table)))
                && self.table.objects(&format!("{OPEN}{id}")).await?.is_empty()
                && self.has_begun(id).await?
            {
                ids.push(id.to_owned());
            }
        }
        Ok(ids)
    }

    pub async fn mark_offer(&self, offer: &Offer) -> Result<()> {
        create(&self.table, &offer.name(), Vec::new(), |_| true).await
    }

    /// Deletes the marks of `offers` that are known not to win.
    pub async fn unmark_offers(&self, offers: &[Offer]) -> Result<()> {
        let names = Vec::from_iter(offers.iter().map(Offer::name));
        Ok(self.table.delete(&names).await?)
    }

    /// The offers of the batches whose ids start with `prefix`.
    pub async fn offers(&self, prefix: &str) -> Result<Vec<Offer>> {
        let marks = self.table.objects(&format!("{OFFERED}{prefix}")).await?;
        Ok(Vec::from_iter(marks.iter().filter_map(|mark| {
            let mut fields = mark.path[OFFERED.len()..].split('-');
            Some(Offer {
                batch: fields.next()?.to_owned(),
                sequence_number: fields.next()?.parse().ok()?,
                snapshot: fields.next()?.parse().ok()?,
            })
        })))
    }

    /// Deletes the marks of the offers of batches that have been closed.
    pub async fn forget_offers(&self) -> Result<()> {
        let mut offers = self.offers("").await?;
        if offers.is_empty() {
            return Ok(());
        }
        let open = self.open_ids().await?;
        offers.retain(|it| !open.contains(&it.batch));
        self.unmark_offers(&offers).await
    }
}
