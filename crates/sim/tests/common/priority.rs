//! Keeps tests that compute from starving those that judge by the clock (journal/ci-in-minutes.md).

/// The lowest priority. The stand-in's workers run at 10, so a smaller number protects none of them.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 19;

/// Lowers the priority of this thread, and of the threads and processes that it then starts,
/// such as rayon's. Only Linux has a priority for each thread.
pub fn give_way() {
    #[cfg(target_os = "linux")]
    rustix::process::setpriority_process(None, NICENESS).unwrap();
}
