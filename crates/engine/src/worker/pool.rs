//! A fixed amount of memory, lent out in pages. Waiting for a page is what slows a stage that is
//! ahead of the next.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Poll, Waker};

use bytes::BytesMut;

use super::memory;

#[derive(Clone, Debug)]
pub(super) struct Pool(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    page_bytes: usize,
    pages: usize,
    /// How many pages are not lent out.
    free: usize,
    /// Pages that have come back. They are lent first, the latest first, so that a pool touches
    /// little memory.
    used: Vec<BytesMut>,
    untouched: BytesMut,
    /// Who waits, and for how many pages to be free.
    waiters: Vec<(usize, Waker)>,
}

/// A page, of which the start is in use. It goes back to its pool when dropped.
#[derive(Debug)]
pub(super) struct Page {
    memory: BytesMut,
    used: usize,
    /// A connection that hangs can hold a page for long, and must not keep the whole pool.
    pool: Weak<Mutex<State>>,
}

impl Pool {
    pub fn new(page_bytes: u64, pages: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            page_bytes: page_bytes as usize,
            pages: pages as usize,
            free: pages as usize,
            used: Vec::new(),
            untouched: memory::own_mapping((page_bytes * pages) as usize),
            waiters: Vec::new(),
        })))
    }

    /// How many pages it has, lent or not.
    pub fn pages(&self) -> usize {
        self.state().pages
    }

    pub fn page_bytes(&self) -> usize {
        self.state().page_bytes
    }

    pub async fn page(&self) -> Page {
        self.when_free(1, |state| self.lend(state)).await
    }

    pub fn try_page(&self) -> Option<Page> {
        let mut state = self.state();
        (state.free > 0).then(|| self.lend(&mut state))
    }

    /// [`page`](Self::page), for a computing thread.
    pub fn blocking_page(&self) -> Page {
        futures::executor::block_on(self.page())
    }

    /// Waits until it can take `count` pages and leave `reserve` free. Those who need fewer go
    /// first.
    pub fn blocking_pages(&self, count: usize, reserve: usize) -> Vec<Page> {
        let lend = |state: &mut State| (0..count).map(|_| self.lend(state)).collect();
        futures::executor::block_on(self.when_free(count + reserve, lend))
    }

    async fn when_free<T>(&self, pages: usize, take: impl Fn(&mut State) -> T) -> T {
        poll_fn(|context| {
            let mut state = self.state();
            if state.free >= pages {
                return Poll::Ready(take(&mut state));
            }
            state.waiters.push((pages, context.waker().clone()));
            Poll::Pending
        })
        .await
    }

    fn lend(&self, state: &mut State) -> Page {
        state.free -= 1;
        let memory = (state.used.pop())
            .or_else(|| memory::reuse(state.page_bytes))
            .unwrap_or_else(|| state.untouched.split_to(state.page_bytes));
        Page {
            memory,
            used: 0,
            pool: Arc::downgrade(&self.0),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for State {
    fn drop(&mut self) {
        memory::keep(std::mem::take(&mut self.used));
        // The last huge page that was touched may reach into it.
        memory::release(std::mem::take(&mut self.untouched));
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

impl AsMut<[u8]> for Page {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.memory[..self.used]
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        let Some(pool) = self.pool.upgrade().map(Pool) else {
            return memory::keep(vec![std::mem::take(&mut self.memory)]);
        };
        let mut state = pool.state();
        state.used.push(std::mem::take(&mut self.memory));
        state.free += 1;
        let free = state.free;
        for (_, waker) in state.waiters.extract_if(.., |(pages, _)| *pages <= free) {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_page_that_is_held_does_not_keep_its_pool() {
        let pool = Pool::new(10, 3);
        let (_page, state) = (pool.blocking_page(), Arc::downgrade(&pool.0));
        drop(pool);
        assert!(state.upgrade().is_none());
    }

    #[test]
    fn one_who_waits_for_many_pages_holds_up_nobody() {
        let pool = Pool::new(10, 3);
        let first = pool.blocking_page();
        let mut all = Box::pin(pool.when_free(3, |_| ()));
        assert_eq!((&mut all).now_or_never(), None);

        let others = pool.blocking_pages(2, 0);
        assert!(pool.try_page().is_none());
        drop(others);
        assert_eq!((&mut all).now_or_never(), None);
        drop(first);
        assert_eq!(all.now_or_never(), Some(()));
    }
}
