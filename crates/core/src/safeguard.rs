//! Switches that let a test remove one safeguard, to show that a check then fails.
//!
//! They exist only in builds with debug assertions. In a release, [`removed`] is a constant, and
//! the compiler drops every branch that depends on it.

/// A mechanism that a promise rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A write of a new object never replaces one. This stands for the names that contain the text.
    CreateIfAbsent(&'static str),
    /// A read is pinned to one version of its object.
    IfMatch,
    /// A small record is checked against its CRC.
    RecordChecksum,
    /// A block of an intermediate is checked against its CRC.
    BlockChecksum,
    /// What was read of the input is checked against the store's CRCs, before a stage is made.
    InputChecksum,
    /// A worker makes a run twice before it writes over one.
    Rehearsal,
    /// Only an attempt that has written over a damaged cell can say that it is done.
    OnlyReplacerRepairs,
    /// A silent worker holds its slot, since it may still be running.
    SilentWorkersSlot,
    /// Before the commit, each part is looked for in the store, even if it has a receipt.
    LastLook,
    /// The parts must add up to what was read from the input.
    Proof,
}

impl Safeguard {
    /// Whether a test has removed it.
    #[inline]
    pub fn is_removed(self) -> bool {
        removed() == Some(self)
    }

    /// Runs `test` without it, on this thread.
    #[cfg(debug_assertions)]
    pub fn removed_for<T>(self, test: impl FnOnce() -> T) -> T {
        REMOVED.set(Some(self));
        let result = test();
        REMOVED.set(None);
        result
    }
}

#[cfg(debug_assertions)]
thread_local! {
    static REMOVED: std::cell::Cell<Option<Safeguard>> = const { std::cell::Cell::new(None) };
}

/// The safeguard that a test has removed on this thread.
#[cfg(debug_assertions)]
pub fn removed() -> Option<Safeguard> {
    REMOVED.get()
}

/// A release has all its safeguards.
#[cfg(not(debug_assertions))]
pub const fn removed() -> Option<Safeguard> {
    None
}
