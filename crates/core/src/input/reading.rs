//! Whether a job reads a result of rows as the sort that made it did. Only then is the result a
//! [ready run](super::ReadyRun).
//!
//! The last merge is too late to refuse a row, to set it aside, or to learn of a column. So a manifest must show that
//! the job accepts every row with the key that it has, and must have all that the first pass would find in those rows.

use serde::{Deserialize, Serialize};

use super::Unready;
use crate::facts::Census;
use crate::formats::manifest::Manifest;
use crate::table::{Doubts, Edits, FileProfile, Format, Key, KeyType, Source, Table};

/// What the first pass would find in the rows of a result, as its manifest has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// The census of each key that the job guesses to be text.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub census: Vec<Census>,
    /// The columns of its files, if those are Parquet and the job keeps their values as they are.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub profile: Option<FileProfile>,
}

impl Findings {
    /// Those of a job that sorts `table`, in the result that has `manifest` and a file at `path`, without a profile.
    pub fn new(table: &Table, manifest: &Manifest, path: &str) -> Self {
        let counted = |(census, key): (&Census, &Key)| match is_counted(table, key) {
            true => census.clone(),
            false => Census::default(),
        };
        let mut census = Vec::from_iter(manifest.census.iter().zip(&table.keys).map(counted));
        let place = format!("{path} or another file of its result");
        census.iter_mut().for_each(|it| it.locate(&place));
        let profile = None;
        Self { census, profile }
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Why a job that sorts the table `new` cannot merge the result in `folder`, which has `manifest` and these `findings`.
pub(super) fn obstacle(
    new: &Table,
    manifest: &Manifest,
    findings: &Findings,
    folder: &str,
) -> Option<Unready> {
    let old = manifest.form.table()?;
    let is_parquet = old.output == Format::Parquet;
    let has_same_keys = (&new.keys, &new.partitions) == (&old.keys, &old.partitions)
        && (new.keys.iter()).all(|it| new.path(&it.name) == old.path(&it.name));
    let needs_findings = is_parquet || new.keys.iter().any(|it| is_counted(new, it));
    let keeps_rows = match is_parquet {
        true => findings.profile.is_some(),
        false => keeps_text(new, old, folder),
    };
    let is_stricter = match is_parquet {
        true => (new.keys.iter()).any(|it| is_counted(new, it) && !is_counted(old, it)),
        false => is_stricter_with_text(new, old),
    };
    let obstacles = [
        (!has_same_keys, Unready::OtherKey),
        (
            new.order_version != old.order_version || needs_findings && !manifest.has_findings(),
            Unready::OldRelease,
        ),
        (
            !keeps_rows || new.output != old.output || !new.schema.unseen.is_empty(),
            Unready::OtherForm,
        ),
        (is_stricter, Unready::Stricter),
    ];
    obstacles.into_iter().find(|it| it.0).map(|it| it.1)
}

/// Whether the values of `key` are counted in a census.
fn is_counted(table: &Table, key: &Key) -> bool {
    key.key_type == KeyType::Text && table.is_guessed(&key.name)
}

/// Whether sorting `new` leaves the bytes of each row in the result of `old`, which is text in `folder`.
fn keeps_text(new: &Table, old: &Table, folder: &str) -> bool {
    let kept = Edits {
        nulls: old.edits.nulls.clone(),
        sets_aside: new.edits.sets_aside,
        allows_cut_files: new.edits.allows_cut_files,
        ..Edits::default()
    };
    // Under a header that names them, the old rows have the folders' columns already, unless they lie in such a folder.
    let has_folders = has_header(new) && !folder.contains('=');
    (new.format, &new.dialect, &new.types) == (old.output, &old.dialect, &old.types)
        && *new.edits == kept
        && !new.has_parquet
        && new.input_dialect.is_none()
        && (has_folders || new.folders.is_empty() && old.folders.is_empty())
        && new.parts.is_empty()
}

/// Whether `new` could refuse a row of text that `old` has written: it guesses what that was told or shown.
fn is_stricter_with_text(new: &Table, old: &Table) -> bool {
    let certainty = |table: &Table, key: &Key| match table.pin(&key.name).map(|it| it.source) {
        Some(Source::Assumed) => 0,
        Some(source) if source.is_guess() => 1,
        _ => 2,
    };
    let is_text = |key: &Key| key.key_type == KeyType::Text;
    let of_rows = |it: &Doubts| {
        [
            it.no_quoting,
            it.quoting,
            it.quoting_of_all_text,
            it.quoting_of_empty_text,
            it.bare_hash,
            it.bare_leading_hash,
            // Only a backslash in a key is doubted.
            it.no_escapes && new.keys.iter().any(is_text),
        ]
    };
    let mut doubts = of_rows(&new.doubts).into_iter().zip(of_rows(&old.doubts));
    // A row that has lost some fields may have become the header's words.
    let may_repeat_header = has_header(new) && old.edits.projects() && new.keys.iter().all(is_text);
    (new.keys.iter()).any(|it| certainty(new, it) < certainty(old, it))
        || doubts.any(|(new, old)| new && !old)
        || may_repeat_header
}

fn has_header(table: &Table) -> bool {
    (table.dialect.as_ref()).is_some_and(|it| it.header.is_some())
}
