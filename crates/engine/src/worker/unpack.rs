//! The last pass for packed records, if the result is just those records, end to end.
//!
//! They are merged while they are packed, which moves a third of the bytes, and unpacked only as
//! they go into a cell.
//!
//! A merger that is [ahead of its uploads](PLAIN_CELLS) is short of memory. If its plan allows the
//! processor time, it unpacks a cell only to check it, holds it packed, and unpacks it again as it is
//! sent. So several times as many cells can wait, and share a write. A cell's bytes are the same either way.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use skysort_core::budget::PLAIN_CELLS;
use skysort_core::records::{Block, Merger, Packer, Point};
use skysort_core::task::{Group, Stop};

use super::cell::PlainCell;
use super::invocation::Invocation;
use super::outbox::Cell;
use super::pool::Pool;
use crate::store::Chunk;

/// Makes the cells of one span.
pub(super) struct Unpacker {
    packer: Packer,
    /// For the thread that uploads.
    sending: Arc<Mutex<Packer>>,
    pool: Pool,
    may_hold_packed: bool,
    /// Room for as many records as fill a page when they are plain, in each form.
    packed: Vec<u8>,
    plain: Vec<u8>,
    /// Each cell that is still in memory has a clone.
    held_cells: Arc<()>,
}

/// A chunk of no bytes, which counts its cell as held.
struct Counter {
    _held_cells: Arc<()>,
}

impl AsRef<[u8]> for Counter {
    fn as_ref(&self) -> &[u8] {
        &[]
    }
}

/// Whether the merge of `group` keeps its records packed until they go into the result.
pub(super) fn unpacks_late(invocation: &Invocation, group: &Group) -> bool {
    let is_plain = invocation.task.context.form.is_plain() && group.ties.are_ignored();
    group.is_packed && group.is_last() && is_plain && !group.has_ready_runs()
}

impl Unpacker {
    /// The cells take pages of `pool`, which hold whole plain records.
    pub fn new(packer: Packer, may_hold_packed: bool, pool: &Pool) -> Self {
        let page_bytes = pool.page_bytes();
        Self {
            sending: Arc::new(Mutex::new(packer.clone())),
            pool: pool.clone(),
            may_hold_packed,
            packed: vec![0; page_bytes + page_bytes / packer.packed().record_size()],
            plain: vec![0; page_bytes],
            packer,
            held_cells: Arc::default(),
        }
    }

    /// Makes cell `number`, from the records of `merger` that come before `until`. It tells `advance` their plain size as it takes them.
    pub fn write<S, B>(
        &mut self,
        number: u32,
        merger: &mut Merger<S, B>,
        until: Option<Point>,
        advance: impl Fn(u64),
    ) -> Result<Cell, Stop>
    where
        S: Iterator<Item = Result<Block<B>, Stop>>,
        B: AsRef<[u8]>,
    {
        let record_size = self.packer.packed().record_size();
        let most_records = self.plain.len() / record_size;
        let mut merge = |out: &mut [u8]| {
            let mut records = 0;
            let admit = |_| {
                records < most_records && {
                    records += 1;
                    true
                }
            };
            let bytes = merger.fill_while(out, until, admit)?;
            advance((records * record_size) as u64);
            Ok::<_, Stop>(bytes)
        };
        let mut cell = PlainCell::new(self.packer.packed().layout(), &self.pool);
        let mut stays_packed =
            self.may_hold_packed && Arc::strong_count(&self.held_cells) > PLAIN_CELLS;
        while stays_packed {
            let (mut page, mut stretches) = (cell.page()?, Vec::new());
            while let bytes @ 1.. = merge(page.room())? {
                let start = page.as_ref().len();
                page.advance(bytes);
                let plain_bytes =
                    unpack(&mut self.packer, &page.as_ref()[start..], &mut self.plain)?;
                cell.absorb(&self.plain[..plain_bytes]);
                stretches.push((start..start + bytes, plain_bytes));
            }
            // Once a page saves nothing the rest is plain, so a cell takes at most one page more than its budget counts on.
            stays_packed = stretches.iter().map(|it| it.1).sum::<usize>() >= self.plain.len();
            let page = Bytes::from_owner(page);
            for (stretch, plain_bytes) in stretches {
                cell.push(deferred(
                    page.slice(stretch),
                    plain_bytes,
                    self.sending.clone(),
                ));
            }
        }
        cell.fill(|out| {
            let bytes = merge(&mut self.packed)?;
            unpack(&mut self.packer, &self.packed[..bytes], out)
        })?;
        let _held_cells = self.held_cells.clone();
        cell.push(Bytes::from_owner(Counter { _held_cells }).into());
        cell.finish(number)
    }
}

/// Writes the plain form of the `packed` records to `out`, and returns its size.
fn unpack(packer: &mut Packer, packed: &[u8], out: &mut [u8]) -> Result<usize, Stop> {
    let mut filled = 0;
    let unpacked = packer.unpack(packed, |records| {
        out[filled..][..records.len()].copy_from_slice(records);
        filled += records.len();
    });
    unpacked.map_err(|damage| Stop::Retry(damage.to_string()))?;
    Ok(filled)
}

/// The chunk of `plain_bytes` that the `packed` records make.
fn deferred(packed: Bytes, plain_bytes: usize, packer: Arc<Mutex<Packer>>) -> Chunk {
    Chunk::deferred(plain_bytes, packed.len(), move || {
        let mut plain = Vec::with_capacity(plain_bytes);
        let mut packer = packer.lock().unwrap_or_else(PoisonError::into_inner);
        let unpacked = packer.unpack(&packed, |records| plain.extend_from_slice(records));
        unpacked.expect("they were unpacked for their checksums");
        plain.into()
    })
}

#[cfg(test)]
mod tests {
    use skysort_core::records::{Generator, Keys, Layout, Model, Packed, Place};

    use super::*;

    const PAGE_BYTES: u64 = 20_000;
    const CELL_BYTES: usize = 50 * PAGE_BYTES as usize;

    fn records(keys: Keys) -> Vec<u8> {
        let (mut records, seed) = (vec![0; CELL_BYTES], 1);
        Generator {
            keys,
            seed,
            records: 10_000,
        }
        .fill(&Layout::default(), 0, &mut records);
        records
    }

    /// A writer that may hold cells packed, by the model of clicks.
    fn unpacker(pages: u64) -> Unpacker {
        let (layout, clicks) = (Layout::default(), records(Keys::Clickstream));
        let packed = Packed::new(&layout).unwrap();
        let model = Model::learn(packed, &Vec::from_iter(layout.records(&clicks).step_by(10)));
        Unpacker::new(
            Packer::new(packed, &model).unwrap(),
            true,
            &Pool::new(PAGE_BYTES, pages),
        )
    }

    fn write(unpacker: &mut Unpacker, plain: &[u8]) -> Cell {
        let records = unpacker.packer.pack(plain).to_vec();
        let source = std::iter::once(Ok(Block {
            place: Place::default(),
            records,
        }));
        let mut merger = Merger::packed(unpacker.packer.packed(), [source]).unwrap();
        unpacker.write(0, &mut merger, None, drop).unwrap()
    }

    #[test]
    fn a_cell_is_held_packed_while_two_others_wait_and_has_the_same_bytes_each_time() {
        let (mut unpacker, clicks) = (unpacker(200), records(Keys::Clickstream));
        let cells = [(); 3].map(|()| write(&mut unpacker, &clicks));
        let payloads = cells.each_ref().map(|it| it.object.as_ref().unwrap());
        let held = payloads.map(|it| it.held_bytes() as usize);
        assert!(
            held[..2] == [CELL_BYTES; 2] && held[2] < CELL_BYTES / 2,
            "{held:?}"
        );
        for payload in [payloads, payloads].concat() {
            assert!(payload.to_vec() == clicks);
            let checks =
                |it: &crate::store::Payload| (it.bytes(), it.crc32, it.crc64, it.label.clone());
            assert_eq!(checks(payload), checks(payloads[0]));
        }

        drop(cells);
        let later = write(&mut unpacker, &clicks).object.unwrap();
        assert_eq!(later.held_bytes(), CELL_BYTES as u64);
    }

    #[test]
    fn records_that_do_not_shrink_take_one_page_more_than_plain_ones() {
        let (mut unpacker, random) = (unpacker(200), records(Keys::Uniform));
        let cells = [(); 3].map(|()| write(&mut unpacker, &random));
        let free = Vec::from_iter(std::iter::from_fn(|| unpacker.pool.try_page()));
        assert_eq!(free.len(), 200 - 3 * 50 - 1);
        assert!(cells[2].object.as_ref().unwrap().to_vec() == random);
    }
}
