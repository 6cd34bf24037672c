//! `cancel` of one of a table's sorts. A sort that has ended can still be kept out of the table.

use skysort_engine::store::Store;
use skysort_engine::{Client, ErrorKind, Location, Result};

use crate::batch::{Batch, Batches, LostMark, Offer, is_id};
use crate::objects::Objects;
use crate::session::{LateOffers, Session, Verdict};
use crate::taken::Taken;
use crate::{Address, Lake, commits};

/// What has become of a table's sort that was to be cancelled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Withdrawal {
    /// The table will never take it.
    Cancelled,
    /// The table has taken it.
    Committed,
    /// It is not offered again, but only its table's catalog knows what became of an earlier offer.
    Offered,
    /// It looks unfinished, but its table has closed it, and may list its files.
    Closed,
}

impl<'a> Lake<'a> {
    /// Cancels the sort in `output`, if that is an open one of a table. The table's next commands delete its files.
    pub async fn cancel_sort(client: &'a Client, output: &Location) -> Result<Option<Withdrawal>> {
        let cancel = async {
            let objects = Objects::around(client, output).await?;
            let Some((batches, batch)) = Batches::with_job_in(&objects, output).await? else {
                return Ok(is_closed_early(client, output)
                    .await
                    .then_some(Withdrawal::Closed));
            };
            let withdrawal = match Self::in_folder(client, &batches.table, &batch).await? {
                Some(lake) => lake.withdraw(&batch).await?,
                None => Some(withdraw_unseen(&batches, &batch).await?),
            };
            if withdrawal == Some(Withdrawal::Cancelled) {
                Box::pin(client.job(output).discard()).await?;
            }
            Ok(withdrawal)
        };
        client.interruptible(Box::pin(cancel)).await
    }

    /// The table of `batch`, if it is the one in `folder` that needs no catalog.
    async fn in_folder(client: &'a Client, folder: &Store, batch: &Batch) -> Result<Option<Self>> {
        if batch.table.is_some() && !crate::catalog::is_table(folder).await? {
            return Ok(None);
        }
        let address = Address::Folder(crate::objects::locate(&folder.url(""))?);
        let lake = Self::open(client, &address).await?;
        let uuid = match lake.catalog.load().await {
            Err(error) if error.kind() == ErrorKind::Output => return Ok(None),
            version => version?.and_then(|it| it.uuid()),
        };
        Ok((batch.table.is_none() || batch.table == uuid).then_some(lake))
    }

    /// Withdraws `batch`, unless it is a draft that has been closed meanwhile.
    async fn withdraw(&self, batch: &Batch) -> Result<Option<Withdrawal>> {
        let mut session = Session::open(self, self.catalog.load_to_write().await?).await?;
        let (objects, version) = (&session.objects, &session.version);
        if Taken::in_place_of_lost(objects, version).await?.is_none() {
            session.taken = Taken::of(objects, version).await?;
        }
        let is_committed =
            async |it: &Session<'_>| Ok(matches!(it.judge(batch).await?, Verdict::Committed));
        let mut offers = Vec::new();
        if !session.on_current(is_committed).await? {
            let mark = cancellation(session.lost_mark());
            session.batches.mark_lost(batch, mark).await?;
            // Only the marks of its offers tell what has followed from a draft, and they go once it has been closed.
            if batch.is_draft() {
                offers = session.batches.offers(&batch.id).await?;
                if !session.batches.open_ids().await?.contains(&batch.id) {
                    return Ok(None);
                }
            }
            session.settle(batch, LateOffers::Outrun).await?;
        }
        let has_won = |it: &Offer| commits::has_snapshot(&session.version.metadata, it.snapshot);
        Ok(Some(
            match offers.iter().any(has_won) || session.on_current(is_committed).await? {
                true => Withdrawal::Committed,
                false => Withdrawal::Cancelled,
            },
        ))
    }
}

/// Whether `output`, which is no open sort's, has a table's sort that lacks its outcome. A restore can leave a committed
/// one so.
async fn is_closed_early(client: &Client, output: &Location) -> bool {
    let url = output.to_string();
    url.trim_end_matches('/')
        .rsplit('/')
        .next()
        .is_some_and(is_id)
        && Box::pin(client.job(output).status()).await.is_ok_and(|it| {
            it.outcome.is_none() && it.job.form.table().is_some_and(|it| it.target.is_some())
        })
}

/// Withdraws `batch` from a table that only a catalog can show.
async fn withdraw_unseen(batches: &Batches, batch: &Batch) -> Result<Withdrawal> {
    let mark = LostMark {
        table: batch.table,
        ..LostMark::default()
    };
    batches.mark_lost(batch, cancellation(mark)).await?;
    // The marks of a batch's offers go once it has been closed.
    let is_unoffered = batch.marks_offers()
        && batches.offers(&batch.id).await?.is_empty()
        && batches.open_ids().await?.contains(&batch.id);
    if !is_unoffered {
        return Ok(Withdrawal::Offered);
    }
    batches.close(batch).await?;
    Ok(Withdrawal::Cancelled)
}

fn cancellation(mark: LostMark) -> LostMark {
    LostMark {
        is_cancelled: true,
        ..mark
    }
}
