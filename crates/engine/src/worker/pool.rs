//! A fixed amount of memory, lent out in pages. Waiting for a page is what slows a stage that is ahead of the next.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::BytesMut;
use tokio::sync::Semaphore;

/// An allocation this large is always mapped by itself, so only the pages that get used take memory, and all of it
/// goes back to the system at the end. The allocator could keep a smaller one, on top of the next invocation's.
const OWN_MAPPING_BYTES: usize = 33 << 20;

#[derive(Clone, Debug)]
pub(super) struct Pool(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    page_bytes: usize,
    available: Semaphore,
    /// Pages that have been used, and are reused first; and the memory that has not.
    spare: Mutex<(Vec<BytesMut>, BytesMut)>,
}

/// A page, of which the start is in use. It goes back to its pool when dropped.
#[derive(Debug)]
pub(super) struct Page {
    memory: BytesMut,
    used: usize,
    pool: Arc<Shared>,
}

impl Pool {
    pub fn new(page_bytes: u64, pages: u64) -> Self {
        let (page_bytes, pages) = (page_bytes as usize, pages as usize);
        #[cfg_attr(not(target_os = "linux"), expect(unused_mut))]
        let mut memory = BytesMut::zeroed((page_bytes * pages).max(OWN_MAPPING_BYTES));
        #[cfg(target_os = "linux")]
        use_huge_pages(&mut memory[..page_bytes * pages]);
        Self(Arc::new(Shared {
            page_bytes,
            available: Semaphore::new(pages),
            spare: Mutex::new((Vec::new(), memory)),
        }))
    }

    pub async fn page(&self) -> Page {
        self.0
            .available
            .acquire()
            .await
            .expect("a pool is never closed")
            .forget();
        let (used, fresh) = &mut *self.0.spare.lock().unwrap_or_else(PoisonError::into_inner);
        let memory = used
            .pop()
            .unwrap_or_else(|| fresh.split_to(self.0.page_bytes));
        Page {
            memory,
            used: 0,
            pool: self.0.clone(),
        }
    }

    /// [`page`](Self::page), for the computing thread.
    pub fn blocking_page(&self) -> Page {
        futures::executor::block_on(self.page())
    }
}

/// Asks for `memory` to be mapped in huge pages, which saves a fault for every 4 KiB. The kernel may decline.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "madvise has no safe form")]
fn use_huge_pages(memory: &mut [u8]) {
    let unaligned = memory.as_ptr().align_offset(rustix::param::page_size());
    if let Some(memory) = memory.get_mut(unaligned..) {
        // SAFETY: the range is ours alone, and this advice changes neither its contents nor its validity.
        let _ = unsafe {
            rustix::mm::madvise(
                memory.as_mut_ptr().cast(),
                memory.len(),
                rustix::mm::Advice::LinuxHugepage,
            )
        };
    }
}

impl Page {
    /// The part that is not in use.
    pub fn room(&mut self) -> &mut [u8] {
        &mut self.memory[self.used..]
    }

    /// Takes the first `bytes` of the room into use.
    pub fn advance(&mut self, bytes: usize) {
        self.used += bytes;
    }

    /// Appends as much of `bytes` as fits, and returns the rest.
    pub fn append<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let (fits, rest) = bytes.split_at(bytes.len().min(self.room().len()));
        self.room()[..fits.len()].copy_from_slice(fits);
        self.advance(fits.len());
        rest
    }
}

impl AsRef<[u8]> for Page {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        &self.memory[..self.used]
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.pool
            .spare
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .0
            .push(std::mem::take(&mut self.memory));
        self.pool.available.add_permits(1);
    }
}

/// A sequence of bytes in pages.
#[derive(Debug, Default)]
pub(super) struct Rope(pub Vec<Page>);

impl Rope {
    /// Appends `bytes`, waiting for pages if need be.
    #[inline]
    pub fn append(&mut self, pool: &Pool, mut bytes: &[u8]) {
        loop {
            bytes = self.0.last_mut().map_or(bytes, |page| page.append(bytes));
            if bytes.is_empty() {
                return;
            }
            self.0.push(pool.blocking_page());
        }
    }
}
