//! Large pieces of memory, and keeping them from one invocation to the next.
//!
//! The kernel fills every page that a process touches for the first time with zeros, and in a
//! virtual machine the host may have to find the page too. So what a pool has touched stays with
//! the process, for the next pool to use.

use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::BytesMut;

/// An allocation this large is always mapped by itself, so only the pages that get used take
/// memory, and all of it goes back to the system at the end. The allocator could keep a smaller
/// one, on top of the next invocation's.
const OWN_MAPPING_BYTES: usize = 33 << 20;

/// A smaller mapping gets no huge pages. One that is barely used takes 2 MiB, which is more than the
/// smallest workers have to spare.
const HUGE_PAGES_FROM_BYTES: usize = 8 << 20;

static KEPT: Mutex<Kept> = Mutex::new(Kept(Vec::new()));
/// Pieces that have yet to join those. A pool's pages can come back one by one, and sorting all for each would take long.
static RETURNED: Mutex<Vec<BytesMut>> = Mutex::new(Vec::new());

/// Stretches of memory that have been touched, and that nothing uses, shortest first.
struct Kept(Vec<BytesMut>);

/// New memory, which takes up room only once it is touched.
pub(super) fn own_mapping(bytes: usize) -> BytesMut {
    let mut memory = BytesMut::zeroed(bytes.max(OWN_MAPPING_BYTES));
    memory.truncate(bytes);
    if bytes >= HUGE_PAGES_FROM_BYTES {
        advise(&mut memory, Advice::HugePages);
    }
    memory
}

/// Memory that has been touched before, if any is kept.
pub(super) fn reuse(bytes: usize) -> Option<BytesMut> {
    kept().take(bytes)
}

/// Keeps `pieces` for [`reuse`].
pub(super) fn keep(pieces: Vec<BytesMut>) {
    lock(&RETURNED).extend(pieces);
}

/// Gives back to the system whatever is kept beyond `bytes`, and whatever the allocator keeps.
pub(super) fn keep_at_most(bytes: u64) {
    kept().trim(bytes as usize);
    trim_allocator();
}

/// glibc keeps what a thread has freed for that thread, and the next invocation has other threads.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "malloc_trim has no safe form")]
fn trim_allocator() {
    // SAFETY: it takes the allocator's own locks, and touches only memory that is free.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
fn trim_allocator() {}

/// Gives `memory` back to the system, even if other parts of its allocation are still in use.
pub(super) fn release(mut memory: BytesMut) {
    // Otherwise the kernel soon fills a whole huge page again around each piece that is in use.
    advise(&mut memory, Advice::SmallPages);
    advise(&mut memory, Advice::Release);
}

fn kept() -> MutexGuard<'static, Kept> {
    let (mut kept, returned) = (lock(&KEPT), std::mem::take(&mut *lock(&RETURNED)));
    if !returned.is_empty() {
        kept.add(returned);
    }
    kept
}

fn lock<T>(mutex: &'static Mutex<T>) -> MutexGuard<'static, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Kept {
    /// Takes from the shortest stretch that will do, since the room for a run of rows is kept whole,
    /// however little of it was touched. If none will, they make way for new memory.
    fn take(&mut self, bytes: usize) -> Option<BytesMut> {
        if let Some(stretch) = self.0.iter_mut().find(|it| it.len() >= bytes) {
            return Some(stretch.split_to(bytes));
        }
        self.0.drain(..).for_each(release);
        None
    }

    /// Joins neighbours, so that the next pool can have pages of another size.
    fn add(&mut self, mut pieces: Vec<BytesMut>) {
        pieces.append(&mut self.0);
        pieces.sort_unstable_by_key(|piece| piece.as_ptr());
        for piece in pieces {
            match self.0.last_mut() {
                Some(last) if last.as_ptr_range().end == piece.as_ptr() => last.unsplit(piece),
                _ => self.0.push(piece),
            }
        }
        self.0.sort_by_key(BytesMut::len);
    }

    fn trim(&mut self, mut bytes: usize) {
        for stretch in &mut self.0 {
            release(stretch.split_off(bytes.min(stretch.len())));
            bytes -= stretch.len();
        }
        self.0.retain(|stretch| !stretch.is_empty());
    }
}

enum Advice {
    /// Saves a fault for every 4 KiB.
    HugePages,
    /// Undoes that.
    SmallPages,
    /// The contents are no longer needed.
    Release,
}

/// Tells the kernel how the whole pages within `memory` will be used. It may decline.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "madvise has no safe form")]
fn advise(memory: &mut [u8], advice: Advice) {
    let advice = match advice {
        Advice::HugePages => rustix::mm::Advice::LinuxHugepage,
        Advice::SmallPages => rustix::mm::Advice::LinuxNoHugepage,
        Advice::Release => rustix::mm::Advice::LinuxDontNeed,
    };
    let page_bytes = rustix::param::page_size();
    let unaligned = memory.as_ptr().align_offset(page_bytes);
    if let Some(aligned) = memory.get_mut(unaligned..) {
        let bytes = aligned.len() / page_bytes * page_bytes;
        // SAFETY: these pages lie within a slice that is ours alone. At most, the advice fills them
        // with zeros.
        let _ = unsafe { rustix::mm::madvise(aligned.as_mut_ptr().cast(), bytes, advice) };
    }
}

#[cfg(not(target_os = "linux"))]
fn advise(_: &mut [u8], _: Advice) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_are_joined_and_divided_anew_up_to_the_limit() {
        let mut memory = own_mapping(30_000);
        memory.fill(7);
        let start = memory.as_ptr();
        let first = memory.split_to(10_000);
        let second = memory.split_to(10_000);
        let mut kept = Kept(Vec::new());
        kept.add(vec![memory, first]);
        kept.add(vec![second]);
        kept.trim(26_000);

        let large = kept.take(25_000).unwrap();
        assert_eq!(large.as_ptr(), start);
        assert_eq!(kept.take(1001), None);
        assert_eq!(large, vec![7; 25_000], "releasing its neighbours spares it");
    }

    #[test]
    fn pages_come_from_short_stretches_and_leave_the_room_for_a_run_whole() {
        let (mut run, mut pages) = (own_mapping(30_000), own_mapping(10_000));
        run.fill(1);
        pages.fill(2);
        let mut kept = Kept(Vec::new());
        kept.add(vec![run, pages]);
        assert_eq!(kept.take(5000).unwrap(), vec![2; 5000]);
        assert_eq!(kept.take(30_000).unwrap(), vec![1; 30_000]);
        assert_eq!(kept.take(5000).unwrap(), vec![2; 5000]);
    }

    /// Whether the kernel has been asked for huge pages at `address`.
    #[cfg(target_os = "linux")]
    fn wants_huge_pages(address: usize) -> bool {
        let holds_it = |line: &str| {
            let (start, end) = line.split_once(' ')?.0.split_once('-')?;
            let number = |text| usize::from_str_radix(text, 16).ok();
            Some((number(start)?..number(end)?).contains(&address))
        };
        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = maps.lines().skip_while(|it| holds_it(it) != Some(true));
        let flags = lines.find(|it| it.starts_with("VmFlags:")).unwrap();
        flags.split(' ').any(|flag| flag == "hg")
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_piece_that_is_held_gets_no_huge_page_once_its_neighbours_are_released() {
        let mut before = own_mapping(HUGE_PAGES_FROM_BYTES);
        before.fill(7);
        let mut held = before.split_off(HUGE_PAGES_FROM_BYTES / 2);
        let after = held.split_off(10_000);
        let beside = [
            held.as_ptr().addr() - 100_000,
            held.as_ptr().addr() + 100_000,
        ];
        release(before);
        release(after);
        assert_eq!(beside.map(wants_huge_pages), [false; 2]);
        assert_eq!(held, vec![7; 10_000]);
    }
}
