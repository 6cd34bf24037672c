//! What a job knows of a file's bytes by itself, without the store.

use serde::{Deserialize, Serialize};

use crate::formats::manifest::{File, Manifest};
use crate::names::JobId;
use crate::records::Totals;
use crate::table::{Description, Format, Table};

/// What all the stored bytes of a file must give. Unlike the store's checksum, it does not follow
/// the file when that is overwritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    /// This CRC-32, which its manifest lists.
    Crc32(u32),
    /// Records of this size, with the totals that its manifest lists.
    Records(usize, Totals),
    /// This CRC-32, which it had when it was surveyed. Its ETag would not show a change.
    Surveyed(u32),
    /// This CRC-32, which the manifest of this job lists for the part that it is a link to.
    Linked(u32, JobId),
    /// This CRC-32, which its manifest lists, and so many rows if its text is [divided](division) so.
    Rows(u32, u64, u32),
}

/// What tells whether two tables find the same rows in a text.
fn division(table: &Description) -> u32 {
    let dialect = table.dialect.as_ref();
    u32::from_be_bytes([
        table.format as u8,
        table.quote() as u8,
        dialect.map_or(0, |it| it.separator as u8),
        dialect.is_some_and(|it| it.header.is_some()).into(),
    ])
}

impl Proof {
    /// The same as [`of`](Self::of), with the count of rows of a part that is text.
    pub(super) fn of_input(manifest: &Manifest, listed: &File) -> Option<Self> {
        let text = (manifest.form.table()).filter(|it| it.output != Format::Parquet);
        let rows = |(crc32, table): (_, &Table)| Self::Rows(crc32, listed.records, division(table));
        let rows = listed.crc32.zip(text).map(rows);
        rows.or_else(|| Self::of(manifest, listed))
    }

    /// The CRC-32 that a manifest lists under the file's own name.
    pub fn listed_crc32(self) -> Option<u32> {
        match self {
            Self::Crc32(crc32) | Self::Rows(crc32, ..) => Some(crc32),
            _ => None,
        }
    }

    /// How many rows `table` must find in the file, if it divides text as the job did that wrote it.
    pub fn listed_rows(self, table: &Description) -> Option<u64> {
        match self {
            Self::Rows(_, rows, divided) if divided == division(table) => Some(rows),
            _ => None,
        }
    }

    /// That of the `listed` file of a `manifest`.
    pub fn of(manifest: &Manifest, listed: &File) -> Option<Self> {
        let totals = listed.summary().totals;
        let layout = manifest.stored_layout();
        let records = layout.map(|layout| Self::Records(layout.record_size(), totals));
        listed.crc32.map(Self::Crc32).or(records)
    }
}

/// Holds the bytes of a file against its [`Proof`].
#[derive(Clone, Debug)]
pub struct Prover {
    proof: Proof,
    totals: Totals,
    /// The start of a record whose end has not come yet.
    begun: Vec<u8>,
}

impl Prover {
    /// One that has seen no bytes.
    pub fn new(proof: Proof) -> Self {
        Self {
            proof,
            totals: Totals::default(),
            begun: Vec::new(),
        }
    }

    /// Takes in the next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        let Proof::Records(size, _) = self.proof else {
            return;
        };
        let (end, rest) = bytes.split_at(bytes.len().min(size - self.begun.len()));
        self.begun.extend_from_slice(end);
        if self.begun.len() == size {
            let records = rest.chunks_exact(size);
            self.totals += Totals::of(&self.begun);
            records.remainder().clone_into(&mut self.begun);
            self.totals += records.map(Totals::of).sum();
        }
    }

    /// Whether the bytes, which have this `crc32`, are the file's.
    pub fn accepts(&self, crc32: u64) -> bool {
        match self.proof {
            Proof::Crc32(known)
            | Proof::Surveyed(known)
            | Proof::Linked(known, _)
            | Proof::Rows(known, ..) => u64::from(known) == crc32,
            Proof::Records(_, totals) => totals == self.totals && self.begun.is_empty(),
        }
    }
}
