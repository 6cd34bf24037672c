//! Keeping few pages of the program itself mapped. They would fill most of the smallest workers.

use std::ops::Range;
use std::sync::Once;

use rustix::mm::Advice;

/// With each page that is used, Linux maps 64 KiB of its neighbours, but none beyond the end of their mapping. The code that
/// a worker runs lies scattered, so the program is divided into mappings of this size.
const STRIPE_BYTES: usize = 16 << 10;

/// Unmaps the pages that earlier invocations have run, since each needs only some. The kernel maps those again from its
/// cache.
pub(super) fn release() {
    static DIVIDED: Once = Once::new();
    let program = pages();
    DIVIDED.call_once(|| {
        let stripe_bytes = STRIPE_BYTES.max(rustix::param::page_size());
        for start in program.clone().step_by(2 * stripe_bytes) {
            // Any advice that its neighbours lack makes it a mapping, and this one changes nothing else.
            let stripe = start..program.end.min(start + stripe_bytes);
            advise(stripe, Advice::LinuxDontDump);
        }
    });
    advise(program, Advice::LinuxDontNeed);
}

/// The addresses of the whole pages of constants and code.
#[expect(unsafe_code, reason = "only the linker knows them")]
fn pages() -> Range<usize> {
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let (start, end) = (&raw const __executable_start, &raw const etext);
    let page_bytes = rustix::param::page_size();
    start.expose_provenance()..end.addr() / page_bytes * page_bytes
}

/// Tells the kernel about a `part` of [`pages`]. It may decline.
#[expect(unsafe_code, reason = "madvise has no safe form")]
fn advise(part: Range<usize>, advice: Advice) {
    let start = std::ptr::with_exposed_provenance_mut(part.start);
    // SAFETY: nothing writes to constants and code, so each page comes back from the file as it was.
    let _ = unsafe { rustix::mm::madvise(start, part.len(), advice) };
}
