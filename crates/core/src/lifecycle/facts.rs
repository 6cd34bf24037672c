//! What [`decide`](super::decide) can ask for, and what it is told in return.

use crate::formats::Protocol;
use crate::formats::job::Outcome;

/// All that one command has found out about one job.
#[derive(Clone, Debug)]
pub struct Facts {
    /// The protocol of its records.
    pub protocol: Protocol,
    /// Whether this program may run its cells.
    pub is_runnable: bool,
    /// Its outcome when the command began.
    pub outcome: Option<Outcome>,
    /// Each action so far, in order, and what came of it.
    pub log: Vec<(Action, Fact)>,
}

/// The next thing that a command does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ask the store, and change nothing.
    Observe(Question),
    /// Create this outcome unless there is one. Gives the [`Fact::Outcome`] that stands.
    Offer(Outcome),
    /// Store the manifest that has this CRC-32 if it is missing, and check the result.
    Publish(u32),
    /// Keep the workers' bills, leave the queue, and do [`Command::Sweep`](super::Command::Sweep).
    CleanUp(Outcome),
    /// Mark a result that has just been checked, and delete the intermediates.
    DeleteWork {
        /// Whether those stay that stand for parts with no records.
        keeps_blanks: bool,
    },
    /// Delete the parts.
    DeleteParts,
    /// Leave the parts, and tell the user if that is because of a doubt.
    KeepParts(Option<Doubt>),
    /// End with an error.
    Refuse(Refusal),
    /// End with the job in this state, and with this outcome.
    Finish(super::State, Option<Outcome>),
}

/// One look at the store. Those that start with "whether" give a [`Fact::Holds`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    /// What is in the place of the job's record.
    Record,
    /// What the record of its outcome says.
    Outcome,
    /// What the record says that a `sort` leaves if it cannot make a lost part again.
    Loss,
    /// Whose the manifest is.
    Manifest,
    /// How many of its parts are stored.
    Parts,
    /// Whether there is any manifest, which is not read.
    HasManifest,
    /// Whether the manifest with this CRC-32 is stored.
    IsPublished(u32),
    /// Whether anything shows that it once had a manifest.
    WasPublished,
    /// Whether it has the mark of a result that has passed its last check.
    HasMark,
    /// Whether it has intermediates.
    HasWork,
    /// A [`Check`] of the files in the manifest with this CRC-32.
    Check(u32),
    /// A [`Check`] that reads those of them that were made again.
    CheckRemade,
}

/// What came of an [`Action`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each answers the question of its name")]
pub enum Fact {
    Record(Record),
    /// The outcome in a record, if there is such a record, or why that cannot be read.
    Outcome(Result<Option<Outcome>, String>),
    Manifest(Listing),
    Parts(Parts),
    Check(Check),
    Holds(bool),
    Done,
}

/// What is in the place of a job's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record {
    /// Its own, or one that cannot be read.
    Own,
    /// OUTPUT has been emptied, or else its result is being moved, or kept without its records.
    Missing,
    /// That of another job, which has begun after OUTPUT was emptied.
    Foreign,
}

/// What a manifest has to do with a job. Even one that is damaged may show whose parts it lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    /// There is none, or it is sound and another job's.
    Other,
    /// It names the job's parts, and has this CRC-32.
    Own(u32),
    /// It names no parts, may be the job's, and has this CRC-32.
    Nameless(u32),
    /// It seems to name other parts, but cannot be read.
    Garbled,
}

/// How many of a job's parts are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parts {
    /// None, and it needs some.
    None,
    /// Some, and one is shown to be missing.
    Some,
    /// None is shown to be missing. A job with no records may have none.
    All,
}

/// What a check without workers has shown of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// Its manifest is stored, and each file is as listed.
    Whole,
    /// The same, but some files are too much to download, and are known only by their sizes.
    Unread,
    /// It has no manifest, and its files are too much to download for one.
    Unpublished,
    /// A file or the manifest is missing or damaged.
    Damaged,
}

/// Why a job may have committed, although it was found to have another outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It once had a manifest.
    WasPublished,
    /// The record of its outcome gave this error, so its manifest may be on its way.
    Unreadable(String),
}

/// Why a command cannot go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The job's record is gone, or has given way to another's.
    Removed,
    /// Its records have a later protocol than this program knows.
    Newer,
    /// It has not ended, and needs its files.
    Unfinished,
    /// It has no outcome, but its parts are a result.
    Complete,
    /// Its parts can neither be deleted nor lie among the next job's.
    InDoubt(Doubt),
    /// Its result has failed the last [`Check`].
    Unsound,
}
