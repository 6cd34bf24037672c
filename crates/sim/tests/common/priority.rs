//! Keeps tests that only compute from starving those beside them (journal/ci-in-minutes.md).

/// Gives the lowest priority to this thread, and to those that it then starts, such as rayon's.
pub fn give_way() {
    rustix::process::setpriority_process(None, 19).unwrap();
}
