//! Ending an asynchronous runtime.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use tokio::runtime::Runtime;

/// A thread that takes longer is stuck, as in a write to a pipe that nobody reads.
const GRACE: Duration = Duration::from_millis(250);

/// Drops the tasks of `runtime`, and waits for its threads unless they are stuck.
///
/// No thread is ever detached, since glibc can crash if that happens just as the thread exits
/// (journal/bugs/crash-at-exit.md). Tokio's own timeout detaches them, so another thread joins them, however late.
pub fn end(runtime: Runtime) {
    let (ending, ended) = channel::<()>();
    let joiner = std::thread::spawn(move || drop((runtime, ending)));
    match ended.recv_timeout(GRACE) {
        // To drop its handle would detach the joiner.
        Err(RecvTimeoutError::Timeout) => std::mem::forget(joiner),
        _ => drop(joiner.join()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[expect(unsafe_code, reason = "a thread's attributes have no safe form")]
    fn is_detached() -> bool {
        unsafe extern "C" {
            fn pthread_attr_getdetachstate(of: *const libc::pthread_attr_t, state: *mut i32)
            -> i32;
        }
        let (mut attributes, mut state) = (std::mem::MaybeUninit::uninit(), 0);
        // SAFETY: the first call fills the attributes that the others read and free.
        unsafe {
            assert_eq!(
                libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()),
                0
            );
            assert_eq!(
                pthread_attr_getdetachstate(attributes.as_ptr(), &mut state),
                0
            );
            libc::pthread_attr_destroy(attributes.as_mut_ptr());
        }
        state == libc::PTHREAD_CREATE_DETACHED
    }

    #[test]
    fn threads_that_end_late_are_joined_and_not_waited_for() {
        let runtime = Runtime::new().unwrap();
        let ((start, started), (release, released)) = (channel(), channel::<()>());
        let (tell, told) = channel();
        runtime.spawn_blocking(move || {
            start.send(()).unwrap();
            _ = released.recv();
            tell.send(is_detached()).unwrap();
        });
        started.recv().unwrap();
        end(runtime);
        drop(release);
        assert!(!told.recv().unwrap());
    }
}
