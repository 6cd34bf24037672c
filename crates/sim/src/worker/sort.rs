//! The first pass: stretches of input become sorted runs.

use futures::channel::mpsc;
use futures::future::try_join;
use futures::{StreamExt, stream};
use rand::Rng;
use skysort_core::conduct::READS_AT_ONCE;
use skysort_core::facts::SplitFacts;
use skysort_core::group::Target;
use skysort_core::input::{Evidence, Piece};
use skysort_core::records::Checksum;
use skysort_core::task::{Stop, Stretches};
use skysort_engine::store::{Reader, Store, StoreError};
use skysort_engine::worker::{Cell, input_stop};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Worker;
use super::costs::Cost;
use super::memory::Pool;
use crate::records::{Flaws, Marker, PROBE};
use crate::store::etag_version;
use crate::time::sleep;

/// Pieces are opened about this far ahead, as in the engine.
const OPEN_AHEAD_BYTES: u64 = 16 << 20;

/// A piece whose first byte has come.
struct Opened {
    reader: Reader,
    at: Instant,
}

/// What has been read of one cell's input.
#[derive(Default)]
struct Split {
    bytes: u64,
    flaws: Flaws,
    evidence: Evidence,
}

impl Worker<'_> {
    pub(super) async fn sort(
        &self,
        stretches: &Stretches,
        target: Target,
        expected: &[Checksum],
    ) -> Result<(), Stop> {
        self.note_shape(target, 1);
        let (sender, mut downloaded) = mpsc::unbounded();
        // A run is finished while the next one's first chunks arrive.
        let finish = async {
            while let Some((ready_at, cell)) = downloaded.next().await {
                sleep(Instant::saturating_duration_since(
                    &ready_at,
                    Instant::now(),
                ))
                .await;
                self.outbox.send(cell)?;
            }
            Ok(())
        };
        try_join(self.download(stretches, target, expected, sender), finish).await?;
        Ok(())
    }

    /// Gives `runs` each run as its last byte arrives, with the time at which it will be sorted.
    async fn download(
        &self,
        stretches: &Stretches,
        target: Target,
        expected: &[Checksum],
        runs: mpsc::UnboundedSender<(Instant, Cell)>,
    ) -> Result<(), Stop> {
        let budget = &self.invocation.budget;
        let pool =
            Pool::new(budget.sort_pool_bytes() + budget.chunks_ahead() * budget.chunk_bytes());
        let input = (self.invocation.stores).open(&stretches.folder.parse().map_err(Stop::Abort)?);
        let all: Vec<_> = stretches.pieces.iter().flatten().cloned().collect();
        let all_bytes: u64 = all.iter().map(Piece::bytes).sum();
        let ahead = 2 + OPEN_AHEAD_BYTES * all.len() as u64 / all_bytes.max(1);
        let opening = |piece| AbortOnDropHandle::new(tokio::spawn(open(input.clone(), piece)));
        let mut opened = stream::iter(all)
            .map(opening)
            .buffered(READS_AT_ONCE.min(ahead as usize));

        let (streaming, finishing) = Cost::of_sort(self.scenario().keys, target.blocks);
        for (at, number) in self.invocation.task.cells.clone().enumerate() {
            let mut memory = pool.hold();
            let mut split = Split::default();
            for piece in &stretches.pieces[at] {
                let next = opened.next().await.expect("every piece is opened");
                let next = next.expect("opening does not panic").map_err(input_stop)?;
                self.outbox.advance(0);
                self.read_piece(&input, piece, next, &mut split).await?;
                self.take_in(piece.bytes(), 1, streaming, &mut memory).await;
            }
            let totals = self.totals(split.bytes, split.flaws);
            if expected
                .get(at)
                .is_some_and(|&checksum| checksum != totals.checksum)
            {
                return Err(Stop::Retry(
                    "the input was not read as it was before".to_owned(),
                ));
            }
            let ready_at = Instant::now() + self.book_cpu(split.bytes, finishing);
            let mut cell = self.cell(number, target, split.bytes, split.flaws, memory);
            if let Some(run) = cell.object.as_mut().filter(|_| target.blocks.is_some()) {
                let facts = SplitFacts {
                    totals,
                    bytes: split.bytes,
                    stored_bytes: run.bytes(),
                    spills: 0,
                    evidence: split.evidence,
                };
                run.label = Some(facts.label());
            }
            runs.unbounded_send((ready_at, cell))
                .map_err(|_| Stop::Yield)?;
        }
        Ok(())
    }

    /// Meets whatever goes wrong with the body of `piece`, and adds it to `split`.
    async fn read_piece(
        &self,
        input: &Store,
        piece: &Piece,
        opened: Opened,
        split: &mut Split,
    ) -> Result<(), Stop> {
        let mut reader = opened.reader;
        if opened.at.elapsed() >= self.scenario().conditions.idle_timeout {
            let reopened = input.open(&piece.path, PROBE, Some(&piece.etag)).await;
            reader = reopened.map_err(input_stop)?;
        }
        let body = reader.read_to_end().await.map_err(input_stop)?;
        let (flaws, residue) = match Marker::decode(&body) {
            Some(marker) if etag_version(&piece.etag) == Some(marker.version.into()) => {
                (Flaws::NONE, 0)
            }
            Some(_) => (Flaws::FOREIGN, 0),
            None if piece.is_whole() => {
                let url = input.url(&piece.path);
                return Err(Stop::Retry(format!(
                    "{url} does not match the store's checksum of it"
                )));
            }
            // Only the residues of all the readers of a shared file can show this.
            None => (Flaws::MISREAD, self.machine.world().dice().random()),
        };
        split.bytes += piece.bytes();
        split.flaws = split.flaws | flaws;
        split.evidence.add(piece, residue);
        Ok(())
    }
}

async fn open(input: Store, piece: Piece) -> Result<Opened, StoreError> {
    // The first reader of a shared file asks for the CRC of the whole.
    let head = async {
        if piece.is_whole() || piece.crc.is_some() && piece.range.start > 0 {
            return Ok(());
        }
        match input.head(&piece.path).await? {
            Some(head) if head.etag == piece.etag => Ok(()),
            _ => Err(StoreError::Changed(input.url(&piece.path))),
        }
    };
    let (reader, ()) = try_join(input.open(&piece.path, PROBE, Some(&piece.etag)), head).await?;
    Ok(Opened {
        reader,
        at: Instant::now(),
    })
}
