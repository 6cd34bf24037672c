//! How a worker's memory is divided.

use crate::records::Layout;

/// The division of one worker's memory. The planner keeps to it, and the worker sizes its buffers by it.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    layout: Layout,
    memory_bytes: u64,
}

impl Budget {
    /// The program, its threads and its clients.
    const PROGRAM_BYTES: u64 = 24 << 20;
    /// The least memory that a worker can do anything with.
    pub const MIN_MEMORY_BYTES: u64 = 32 << 20;
    /// The largest cell: one PUT holds 5 GB, and a place in an object has 32 bits.
    const MAX_CELL_BYTES: u64 = 3 << 30;

    /// The budget of a worker with `memory_bytes` in all.
    pub fn new(layout: Layout, memory_bytes: u64) -> Self {
        Self {
            layout,
            memory_bytes,
        }
    }

    /// The memory for records, indexes and connections.
    pub fn usable_bytes(&self) -> u64 {
        (self.memory_bytes / 100 * 92).saturating_sub(Self::PROGRAM_BYTES)
    }

    /// The size of a connection's receive buffer in the kernel, and of its read buffer in the worker.
    pub fn socket_bytes(memory_bytes: u64) -> u64 {
        (memory_bytes / 8192).clamp(16 << 10, 128 << 10)
    }

    /// The unit in which a worker holds sorted records and cells.
    pub fn page_bytes(&self) -> u64 {
        self.layout.fit(self.chunk_bytes() / 32)
    }

    /// How much the first pass sorts at a time: little enough to stay in the cache, with its tags.
    pub fn chunk_bytes(&self) -> u64 {
        let most_records = 32_768 * self.layout.record_size() as u64;
        self.layout
            .fit((self.usable_bytes() / 64).min(2 << 20).min(most_records))
    }

    /// How many chunks the first pass downloads ahead, which keeps the link busy while it finishes a run.
    pub fn chunks_ahead(&self) -> u64 {
        (self.usable_bytes() / 24 / self.chunk_bytes()).max(2)
    }

    /// The memory that the first pass has for runs.
    pub fn sort_pool_bytes(&self) -> u64 {
        self.usable_bytes()
            .saturating_sub((self.chunks_ahead() + 3) * self.chunk_bytes())
    }

    /// The largest run if a worker holds `at_once` of them: two, for one to upload while the next downloads.
    /// Finishing a run takes a page more for each of its chunks, and room for frames and an index.
    pub fn run_bytes(&self, at_once: u64) -> u64 {
        let pages = self.sort_pool_bytes().saturating_sub(4 * self.page_bytes());
        (pages / at_once * 8 / 9).min(Self::MAX_CELL_BYTES)
    }

    /// The memory that a merge has for cells: the rest holds two blocks and a connection for each source.
    pub fn merge_pool_bytes(&self, fan_in: u32, block_bytes: u64) -> u64 {
        let connection_bytes = 3 * Self::socket_bytes(self.memory_bytes) + (48 << 10);
        let streams = u64::from(fan_in) * (2 * block_bytes + connection_bytes);
        self.usable_bytes()
            .saturating_sub(streams + 2 * block_bytes + 3 * self.largest_block_bytes())
    }

    /// The largest size that a merge's cells may be cut to, so that two usual ones fit, and the largest possible.
    pub fn merge_cell_bytes(&self, fan_in: u32, block_bytes: u64) -> u64 {
        let pool = self
            .merge_pool_bytes(fan_in, block_bytes)
            .saturating_sub(4 * self.page_bytes())
            / 16
            * 15;
        let excess = (u64::from(fan_in) + 1) * block_bytes;
        (pool * 4 / 9)
            .min(pool.saturating_sub(excess))
            .min(Self::MAX_CELL_BYTES.saturating_sub(excess))
    }

    /// The largest block.
    pub fn largest_block_bytes(&self) -> u64 {
        self.layout.fit((self.usable_bytes() / 128).min(4 << 20))
    }

    /// The most index that one worker takes in. It is held as stored bytes, and again parsed.
    pub fn index_bytes(&self) -> u64 {
        self.usable_bytes() / 4
    }
}
