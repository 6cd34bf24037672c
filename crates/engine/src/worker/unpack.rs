//! The last pass for packed records, if the result is just those records, end to end.
//!
//! They are merged while they are packed, which moves a third of the bytes, and unpacked only as
//! they go into a cell.

use skysort_core::records::{Block, Merger, Packer, Point};
use skysort_core::task::{Group, Stop};

use super::cell::write_plain;
use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use super::pool::Pool;

/// Makes the cells of one span.
pub(super) struct Unpacker {
    packer: Packer,
    pool: Pool,
    outbox: Outbox,
    /// Room for the packed records of a page.
    packed: Vec<u8>,
}

impl Unpacker {
    /// Whether the cells of `group` are made by one of these.
    pub fn serves(invocation: &Invocation, group: &Group) -> bool {
        let is_plain = invocation.task.context.form.is_plain() && group.ties.are_ignored();
        group.is_packed && group.is_last() && is_plain
    }

    pub fn new(packer: Packer, pool: &Pool, outbox: &Outbox) -> Self {
        Self {
            packer,
            pool: pool.clone(),
            outbox: outbox.clone(),
            packed: Vec::new(),
        }
    }

    /// Makes cell `number`, from the records of `merger` that come before `until`.
    pub fn write<S, B>(
        &mut self,
        number: u32,
        merger: &mut Merger<S, B>,
        until: Option<Point>,
    ) -> Result<Cell, Stop>
    where
        S: Iterator<Item = Result<Block<B>, Stop>>,
        B: AsRef<[u8]>,
    {
        let (layout, record_size) = (
            self.packer.packed().layout(),
            self.packer.packed().record_size(),
        );
        write_plain(layout, &self.pool, number, |out| {
            let mut most_records = out.len() / record_size;
            self.packed.resize(most_records * (record_size + 1), 0);
            let bytes = merger.fill_while(&mut self.packed, until, |_| {
                most_records
                    .checked_sub(1)
                    .map(|left| most_records = left)
                    .is_some()
            })?;
            let mut filled = 0;
            let unpacked = self.packer.unpack(&self.packed[..bytes], |records| {
                out[filled..][..records.len()].copy_from_slice(records);
                filled += records.len();
            });
            unpacked.map_err(|damage| Stop::Retry(damage.to_string()))?;
            self.outbox.advance(filled as u64);
            Ok(filled)
        })
    }
}
