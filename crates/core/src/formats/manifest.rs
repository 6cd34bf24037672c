//! The manifest, and the proof that must pass before there is one.

use serde::{Deserialize, Serialize};

use super::Damage;
use super::job::Job;
use crate::names::{JobId, Series};
use crate::records::{Checksum, Layout, Summary, Totals};

/// The manifest's own version. Other programs read it, so it does not move with the other formats.
const MANIFEST_FORMAT: u64 = 1;

/// The result of a job: its files, which hold the input's records in key order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of this format.
    pub format: u64,
    /// Records in all the files.
    pub records: u64,
    /// Bytes in all the files.
    pub bytes: u64,
    /// The checksum of all the records.
    pub checksum: Checksum,
    /// How the files divide into records.
    #[serde(flatten)]
    pub layout: Layout,
    /// Files beside the input that hold bytes but were not sorted.
    pub skipped: Vec<String>,
    /// The files, in order.
    pub files: Vec<File>,
}

/// One file of a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Its name, relative to the manifest's folder.
    pub path: String,
    /// Its size.
    pub bytes: u64,
    /// Its number of records.
    pub records: u64,
    /// The checksum of its records.
    pub checksum: Checksum,
    /// The key of its first record.
    #[serde(with = "hex")]
    pub first_key: Vec<u8>,
    /// The key of its last record.
    #[serde(with = "hex")]
    pub last_key: Vec<u8>,
}

/// What the parts of a job must add up to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expected {
    /// The job.
    pub job: JobId,
    /// How the parts divide into records.
    pub layout: Layout,
    /// How many there are.
    pub parts: u32,
    /// The size of the input.
    pub bytes: u64,
    /// What the workers read from it. Nothing if the comparison has been made already: by the one
    /// worker of a job of one pass, or by the driver that committed.
    pub read: Option<Totals>,
    /// Files beside the input that were not sorted.
    pub skipped: Vec<String>,
}

impl Expected {
    /// For `job`, whose result has so many `parts`.
    pub fn new(job: &Job, parts: u32, read: Option<Totals>) -> Self {
        Self {
            job: job.id,
            layout: job.layout,
            parts,
            bytes: job.bytes(),
            read,
            skipped: job.skipped.clone(),
        }
    }

    /// The manifest, if the summaries of the `parts` show that they hold what the workers read
    /// from the input, that this was all of the input, and that they hold it in order.
    pub fn prove(&self, parts: Vec<Summary>) -> Result<Manifest, Damage> {
        Damage::unless(
            parts.iter().all(|part| part.disorder.is_none()),
            "a file is out of order",
        )?;
        let written = || parts.iter().map(|part| part.totals).sum();
        let read = self.read.unwrap_or_else(written);
        let record_bytes = self.layout.record_size() as u64;
        let file = |(part, cell): (Summary, u32)| File {
            path: Series::Parts.name(self.job, cell),
            bytes: part.totals.records.saturating_mul(record_bytes),
            records: part.totals.records,
            checksum: part.totals.checksum,
            first_key: part.first_key,
            last_key: part.last_key,
        };
        let manifest = Manifest {
            format: MANIFEST_FORMAT,
            records: read.records,
            bytes: self.bytes,
            checksum: read.checksum,
            layout: self.layout,
            skipped: self.skipped.clone(),
            files: parts.into_iter().zip(0..).map(file).collect(),
        };
        manifest.check().map(|()| manifest)
    }
}

impl File {
    /// What reading the file must give.
    pub fn summary(&self) -> Summary {
        Summary {
            totals: self.totals(),
            first_key: self.first_key.clone(),
            last_key: self.last_key.clone(),
            disorder: None,
        }
    }

    fn totals(&self) -> Totals {
        Totals {
            records: self.records,
            checksum: self.checksum,
        }
    }
}

impl Manifest {
    /// What all the files add up to.
    pub fn totals(&self) -> Totals {
        Totals {
            records: self.records,
            checksum: self.checksum,
        }
    }

    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a manifest serializes")
    }

    /// Parses a manifest, and checks that it agrees with itself.
    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        #[derive(Deserialize)]
        struct Version {
            format: u64,
        }
        let Version { format } = serde_json::from_slice(bytes).map_err(Damage::new)?;
        if format != MANIFEST_FORMAT {
            return Err(Damage::new(format!(
                "it has format {format}, and this version of skysort reads format {MANIFEST_FORMAT}"
            )));
        }
        let manifest: Self = serde_json::from_slice(bytes).map_err(Damage::new)?;
        manifest.check().map(|()| manifest)
    }

    fn check(&self) -> Result<(), Damage> {
        let holds = |bytes, records| {
            self.layout.floor(bytes) == bytes && self.layout.count(bytes) == records
        };
        let written: Totals = self.files.iter().map(File::totals).sum();
        if written != self.totals() {
            return Err(Damage::new(format!(
                "the files hold {written}, but the input had {}",
                self.totals()
            )));
        }
        Damage::unless(
            holds(self.bytes, self.records),
            "the count of records does not match the input's size",
        )?;
        for file in &self.files {
            Damage::unless(
                holds(file.bytes, file.records),
                "a file's count of records does not match its size",
            )?;
            let inside =
                !file.path.contains(['/', '\\']) && !matches!(&file.path[..], "" | "." | "..");
            Damage::unless(inside, "a file lies outside the manifest's folder")?;
            let whole_keys = [&file.first_key, &file.last_key]
                .iter()
                .all(|key| key.len() == self.layout.key_size());
            Damage::unless(
                whole_keys && file.first_key <= file.last_key,
                "a file's keys are not a range",
            )?;
        }
        match self
            .files
            .windows(2)
            .find(|pair| pair[0].last_key > pair[1].first_key || pair[0].path >= pair[1].path)
        {
            Some(pair) => Err(Damage::new(format!(
                "{} and {} are out of order",
                pair[0].path, pair[1].path
            ))),
            None => Ok(()),
        }
    }
}
