//! Downloading a range of one source of a merge, as checked blocks.

use std::ops::Range;

use skysort_core::conduct::READS_OF_DAMAGE;
use skysort_core::formats::Damage;
use skysort_core::formats::frame::{self, Framer, HEADER_BYTES, Header, Kind};
use skysort_core::names::JobId;
use skysort_core::records::{Block, Place};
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
    pool: Pool,
}

impl Sources {
    pub fn new(store: Store, job: JobId, group: &Group) -> Self {
        // A block that is being merged and one that is arriving for each source, and one to expand a block into.
        let pool = Pool::new(group.block_bytes, 2 * u64::from(group.fan_in()) + 1);
        Self {
            store,
            job,
            group: group.clone(),
            pool,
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
        let header = loop {
            let (at_start, mut bytes) = (reader.position() == 0, [0; HEADER_BYTES]);
            reader.read_exact(&mut bytes).await?;
            let header = Header::parse(&bytes).map_err(damaged)?;
            if !at_start {
                break header;
            }
            // The index comes first, and is not needed. If its length is wrong, the next frame will fail.
            let room = page.room();
            for skipped in (0..header.payload_bytes).step_by(room.len()) {
                let bytes = room.len().min(header.payload_bytes - skipped);
                reader.read_exact(&mut room[..bytes]).await?;
            }
        };
        let payload = page.room().get_mut(..header.payload_bytes);
        let payload =
            payload.ok_or_else(|| damaged(Damage::new("a block is larger than planned")))?;
        reader.read_exact(payload).await?;
        Framer::new(name).check(&header, payload).map_err(damaged)?;
        page.advance(header.payload_bytes);
        match header.kind {
            Kind::Plain => Ok(Some(page)),
            Kind::Compressed => {
                let mut expanded = self.pool.page().await;
                let bytes = frame::expand(page.as_ref(), expanded.room()).map_err(damaged)?;
                expanded.advance(bytes);
                Ok(Some(expanded))
            }
            Kind::End => Ok(None),
            Kind::Meta => Err(damaged(Damage::new("an index stands in place of a block"))),
        }
    }
}
