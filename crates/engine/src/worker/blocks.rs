//! Downloading a range of one source of a merge, as checked blocks.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use skysort_core::conduct::READS_OF_DAMAGE;
use skysort_core::formats::Damage;
use skysort_core::formats::blocks::{BlockDecoder, Decoded};
use skysort_core::formats::compression::Expander;
use skysort_core::names::JobId;
use skysort_core::records::{Block, Layout, Place};
use skysort_core::task::{Group, Stop};
use tokio::sync::mpsc;

use super::intermediate_stop;
use super::pool::{Page, Pool};
use crate::store::{END, Reader, Store, StoreError};

/// A block, or nothing at the end of the range.
type Message = Result<Option<Block<Page>>, Stop>;

/// The computing thread's end of a download.
pub(super) struct Blocks(mpsc::Receiver<Message>);

impl Iterator for Blocks {
    type Item = Result<Block<Page>, Stop>;

    fn next(&mut self) -> Option<Self::Item> {
        // A download that was dropped must not look like one that is complete.
        self.0
            .blocking_recv()
            .unwrap_or(Err(Stop::Yield))
            .transpose()
    }
}

/// What the downloads of one merge share.
#[derive(Clone)]
pub(super) struct Sources {
    store: Store,
    job: JobId,
    group: Group,
    layout: Layout,
    pool: Pool,
    expander: Arc<Mutex<Expander>>,
}

impl Sources {
    pub fn new(store: Store, job: JobId, layout: Layout, group: &Group) -> Self {
        // A block that is being merged and one that is arriving for each source.
        let pool = Pool::new(group.block_bytes, 2 * u64::from(group.fan_in()));
        Self {
            store,
            job,
            group: group.clone(),
            layout,
            pool,
            expander: Arc::default(),
        }
    }

    /// The download of `range` of `source`, which stays one block ahead of its reader.
    pub fn download(
        &self,
        source: u32,
        range: Range<Place>,
    ) -> (impl Future<Output = ()> + use<>, Blocks) {
        let (sender, receiver) = mpsc::channel(1);
        let sources = self.clone();
        let download = async move {
            let end = sources.pump(source, range, &sender).await;
            let _ = sender.send(end.map(|()| None)).await;
        };
        (download, Blocks(receiver))
    }

    async fn pump(
        &self,
        source: u32,
        range: Range<Place>,
        sender: &mpsc::Sender<Message>,
    ) -> Result<(), Stop> {
        let mut place = range.start;
        let (mut reader, mut reads) = (None, 0);
        while place < range.end {
            let (series, cell) = self.group.source_object(source, place.object);
            let name = series.name(self.job, cell);
            let end = if place.object == range.end.object {
                range.end.offset.into()
            } else {
                END
            };
            let slot = sender.reserve().await.map_err(|_| Stop::Yield)?;
            let next = async {
                let mut open = match reader.take() {
                    Some(open) => open,
                    None => {
                        self.store
                            .open(&name, place.offset.into()..end, None)
                            .await?
                    }
                };
                self.block(&name, &mut open)
                    .await
                    .map(|block| (block, open))
            };
            match next.await {
                Ok((Some(records), open)) => {
                    slot.send(Ok(Some(Block { place, records })));
                    (place.offset, reader, reads) = (open.position() as u32, Some(open), 0);
                }
                Ok((None, _)) => {
                    (place, reads) = (
                        Place {
                            object: place.object + 1,
                            offset: 0,
                        },
                        0,
                    )
                }
                Err(StoreError::Damaged(..)) if reads + 1 < READS_OF_DAMAGE => reads += 1,
                Err(error) => return Err(intermediate_stop(series, cell)(error)),
            }
        }
        Ok(())
    }

    /// The records of the next block, or nothing at the end of the object.
    async fn block(&self, name: &str, reader: &mut Reader) -> Result<Option<Page>, StoreError> {
        let damaged =
            |damage: Damage| StoreError::Damaged(self.store.url(name), damage.to_string());
        let mut page = self.pool.page().await;
        let offset = reader.position() as u32;
        let mut decoder = BlockDecoder::new(self.layout, name, offset, page.room().len());
        loop {
            reader
                .read_exact(&mut page.room()[..decoder.wanted()])
                .await?;
            let mut expander = self.expander.lock().unwrap_or_else(PoisonError::into_inner);
            match decoder
                .decode(page.room(), &mut expander)
                .map_err(damaged)?
            {
                Decoded::More => {}
                Decoded::Block { record_bytes } => {
                    page.advance(record_bytes);
                    return Ok(Some(page));
                }
                Decoded::End => return Ok(None),
            }
        }
    }
}
