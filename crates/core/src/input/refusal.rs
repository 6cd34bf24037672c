//! Why an input is not sorted.

use serde::{Deserialize, Serialize};

use super::Foreign;

/// What is wrong with an input. Files and folders are named by their URLs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each message says what its fields mean")]
pub enum Refusal {
    #[error("the input {0} does not exist, or holds no files{hint}", hint = wildcard_hint(.0))]
    Absent(String),
    #[error(
        "{folder} holds no input: folder markers and names that start with _ or . do not count, such as {example}"
    )]
    OnlySkipped { folder: String, example: String },
    #[error(
        "the patterns leave none of the files of the input {0}; change them, or do not name it"
    )]
    Emptied(String),
    #[error(
        "no file matches the pattern `{0}`, which is compared with whole paths below each INPUT"
    )]
    Unmatched(String),
    #[error("the patterns match only some of the files of the result in {0}; take all or none")]
    PartOfResult(String),
    #[error("the patterns cannot be used: {0}")]
    Pattern(String),
    #[error(
        "{0} has more files than a worker can list, and the store's listings do not show where to divide them; name its folders as INPUTs"
    )]
    Indivisible(String),
    #[error("{0} is named twice, by two INPUTs")]
    NamedTwice(String),
    #[error(
        "{first} and {second} are one file, through a link, so its records would count twice; name only one, or leave one out with --exclude"
    )]
    Linked { first: String, second: String },
    #[error(
        "{0} is both an object and a folder; write {0}/ for the folder, or name the folder above with --include for the object"
    )]
    FileAndFolder(String),
    #[error(
        "{0} is empty and may mark a folder, whose files MinIO does not list while that object exists; delete it, or if it is a file, leave it out with --exclude"
    )]
    Marker(String),
    #[error(
        "{0} is empty and may mark a folder, whose files MinIO does not list while that object exists; delete it, or if it is a file, do not name it as an INPUT"
    )]
    NamedMarker(String),
    #[error(
        "{0} is no data, but what a writer keeps beside its data; name the folder that holds it, without a `*`"
    )]
    Bookkeeping(String),
    #[error(
        "{0} is still being copied, or its copy failed; finish that, or leave it out with --exclude"
    )]
    Copying(String),
    #[error(
        "{url} is named as a file that is still being written. Leave such files out with --exclude '*{ending}'. If they are whole and keep their names, give an --include that ending, as in --include '*' --include '*{ending}'"
    )]
    NamedUnfinished { url: String, ending: String },
    #[error(
        "{folder} may be hidden or a partition, since {beside} is in no partition of that name; leave it out with --exclude, or to sort it too, sort it by itself first and name that result and the others as separate INPUTs"
    )]
    MayBeHidden { folder: String, beside: String },
    #[error("{0} is the manifest of Redshift's UNLOAD, and no data; leave it out with --exclude")]
    UnloadManifest(String),
    #[error("{file} cannot be read: {cause}")]
    Unreadable { file: String, cause: String },
    #[error(
        "{0} is the OUTPUT of a job that has not finished, or has lost its manifest, so it cannot be input"
    )]
    Unfinished(String),
    #[error("{manifest} says that its records have {found} bytes, not {wanted}")]
    RecordSize {
        manifest: String,
        found: usize,
        wanted: usize,
    },
    #[error("{file} has records of {found} bytes")]
    ShownRecordSize { file: String, found: usize },
    #[error(
        "nothing shows how many bytes each record of {0} has, and a wrong size would cut them up; pass --record-size BYTES"
    )]
    NoRecordSize(String),
    #[error("{0} is in the manifest, but does not exist")]
    MissingPart(String),
    #[error("{file} has {found} bytes, but the manifest says {listed}")]
    PartSize {
        file: String,
        found: u64,
        listed: u64,
    },
    #[error("{folder}{name} was never committed: the manifest beside it does not list it")]
    Uncommitted { folder: String, name: String },
    #[error(
        "{folder} holds a table of {format}, as {log} shows. Its files include deleted, replaced or uncommitted rows, so export its current rows to another folder, and sort those"
    )]
    LoggedTable {
        folder: String,
        format: String,
        log: String,
    },
    #[error(
        "Databricks has replaced {file}, or never committed it, as {marker} shows. Let any write end and run VACUUM on the folder, or leave such files out with --exclude"
    )]
    NotCurrent { file: String, marker: String },
    #[error(
        "{file} is named like the files of {format}, and you may not look at {log}, which would show whether its rows have been deleted or replaced. Get the right to list and read that. If you know that the input is no such table, pass --allow-unseen-log"
    )]
    UnseenLog {
        file: String,
        format: String,
        log: String,
    },
    #[error("{file} is archived, as are {others} more files; restore them first")]
    Archived { file: String, others: u64 },
    #[error("{file} has {bytes} bytes, which is not a multiple of the record size, {record_size}")]
    Ragged {
        file: String,
        bytes: u64,
        record_size: usize,
    },
    #[error("{file} is {foreign}")]
    Foreign { file: String, foreign: Foreign },
    #[error(
        "{0} has no checksum and the endpoint has no TLS, so bytes that are changed on the way could go unnoticed"
    )]
    Unchecked(String),
    #[error(
        "{0} has changed since the table took its rows. Put it back as it was, or leave it out with --exclude, and put any new rows in a file of their own"
    )]
    ChangedSinceTaken(String),
    #[error(
        "{0}. It lists the files that the table has taken. Restore it. If it is lost for good, begin a new one with `append --mark-taken`, choosing every file whose rows the table has"
    )]
    TakenUnknown(String),
    #[error(
        "{0}. This list of taken files is sound, but a later version of skysort wrote it. Upgrade, and leave the table as it is"
    )]
    TakenTooNew(String),
    #[error("{0}")]
    Table(String),
}

fn wildcard_hint(input: &str) -> &'static str {
    if input.contains('*') {
        "; wildcards are not expanded, so name a folder"
    } else {
        ""
    }
}

impl Refusal {
    /// The refusal of an input in one stretch of which this was found, and the `later` one in another.
    #[must_use]
    pub fn before(mut self, later: Self) -> Self {
        if let (Self::Archived { others, .. }, Self::Archived { others: more, .. }) =
            (&mut self, later)
        {
            *others += 1 + more;
        }
        self
    }
}
