//! What earlier releases stored otherwise, and how it is read. No other module compares versions.
//!
//! | protocol | release | what it added |
//! | --- | --- | --- |
//! | 1 | 0.1 | |
//! | 2 | 0.2 | stages, and a part's cell and CRC in its label |
//! | 3 | 0.3 | a failure's cause, and sessions as rows of the table of attempts |
//! | 4 | 0.4 | a job's OUTPUT and request, an outcome's job, the manifest's checksum, and an ending for temporary files |
//! | 5 | 0.5 | the mark of a clean-up, and the CRC of each plain part |
//! | 6 | 0.6 | the job of a manifest that lists no files |
//! | 7 | | the protocol itself, a job's spec, editions of parts, and that a job with all its parts is never given up |
//! | 8 | 0.7 | drivers in functions, a transform with its rejected rows, a divided listing and tally, the manifest's index, and `_SUCCESS` |
//! | 9 | 0.8 | the manifest's formats 5 and 6, and the values of nested keys in their own types |
//! | 10 | 0.9 | other rules for storing parts and for typing columns |
//! | 11 | 0.9.1 | other rules for cancelling and for typing folders |
//! | 12 | 0.10 | the manifest's format 9, and that no job of an earlier protocol is resumed or mended |
//! | 13 | 0.11 | the manifest's format 10 |
//! | 14 | 0.12 | the columns that a split has seen, in its label, and the count of a part's rows in its proof |
//!
//! A field that an earlier protocol lacks has a default where it is declared. Such a job is read and cleaned up
//! after, but never resumed, mended or compared with its input.

pub(super) mod session;
pub(crate) mod table;

use serde::Deserialize;

use super::Protocol;
use super::job::{Cause, Failure};
use super::manifest::{Manifest, PIECES_FORMAT, TABLE_FORMAT};
use crate::form::Form;
use crate::table::Format;

impl Protocol {
    /// That of a job whose record names only the release that began it, its `engine`.
    pub(super) fn of_release(engine: &str) -> Self {
        let minor = engine.split('.').nth(1).and_then(|it| it.parse().ok());
        Self(minor.unwrap_or(1).clamp(1, 6))
    }

    /// Whether its temporary files look like those of rsync, and so are deleted only with its parts.
    pub fn has_unmarked_temporaries(self) -> bool {
        self < Self(4)
    }

    /// Whether a result that has passed its last check has a record that says so.
    pub fn leaves_mark(self) -> bool {
        self >= Self(5)
    }

    /// Whether a manifest that lists no files names its job.
    pub fn names_empty_result(self) -> bool {
        self >= Self(6)
    }
}

impl Manifest {
    /// Whether it is of a table that a release up to 0.9.1 sorted.
    pub fn is_earlier_table(&self) -> bool {
        self.form.table().is_some() && self.format < PIECES_FORMAT
    }

    /// Whether it has the [findings](crate::input::Findings) of a table's rows, as it does from release 0.11.
    pub fn has_findings(&self) -> bool {
        self.format >= TABLE_FORMAT
    }

    /// The form in which the result's files give the keys that they were sorted by.
    pub fn form_of_files(&self) -> Form {
        let mut form = self.form.of_result();
        // Releases up to 0.9.1 sorted a quoted empty field as a null, as `--null ''` does today.
        if let Some(table) = form.table_mut()
            && self.is_earlier_table()
            && matches!(table.format, Format::Csv | Format::Tsv)
        {
            table.edits.nulls.push(String::new());
        }
        form
    }
}

/// The file that was being written as `name`, if that is an unmarked temporary.
pub fn temporary_of(name: &str) -> Option<&str> {
    let (file, random) = name.strip_prefix('.')?.rsplit_once('.')?;
    (random.len() == 6 && random.bytes().all(|it| it.is_ascii_alphanumeric())).then_some(file)
}

/// Before protocol 3 a failure had no cause, and only its first words told the two apart.
#[derive(Deserialize)]
pub(super) struct StoredFailure {
    cause: Option<Cause>,
    error: String,
}

impl From<StoredFailure> for Failure {
    fn from(StoredFailure { cause, error }: StoredFailure) -> Self {
        let cause = cause.unwrap_or(match error.starts_with("the proof failed") {
            true => Cause::Damage,
            false => Cause::Input,
        });
        Self { cause, error }
    }
}
