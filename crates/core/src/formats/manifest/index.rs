//! The index of a long manifest: where in its bytes each range of keys is listed.
//!
//! ```text
//! {"format":1,...,"files":[  {...},{...}  ,  {...},{...}  ],"crc32":123}
//! head                       section         section      tail
//! ```
//!
//! The index holds no entry of a file. It has the size and the CRC-32 of the head and of each section,
//! and those give the manifest's own checksum. So the tail shows whether an index is of this manifest.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{File, Manifest, Overview, check_files, check_format, seal_of};
use crate::formats::Damage;
use crate::formats::sealed::{seal, unseal};
use crate::names::JobId;

/// The version of an index.
const VERSION: u8 = 1;
/// The most files in a section. A manifest of no more than this has no index.
const SECTION_FILES: usize = 1000;
/// How a manifest ends that has no files and no checksum.
const EMPTY_END: &[u8] = b"]}";

/// The size and the CRC-32 of some bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hashed {
    /// How many they are.
    pub bytes: u64,
    /// Their CRC-32.
    pub crc32: u32,
}

/// The entries of consecutive files in a manifest, with the commas between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    text: Hashed,
    files: u32,
    #[serde(with = "hex")]
    first_key: Vec<u8>,
    #[serde(with = "hex")]
    last_key: Vec<u8>,
}

/// Where the bytes of one manifest lie, and what they must be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestIndex {
    version: u64,
    /// The job whose parts the manifest lists.
    pub job: JobId,
    head: Hashed,
    sections: Vec<Section>,
}

/// Some bytes of a manifest, as its index has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excerpt {
    start: u64,
    text: Hashed,
}

impl Hashed {
    /// Those of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self {
            bytes: bytes.len() as u64,
            crc32: crc32fast::hash(bytes),
        }
    }

    /// Those of its bytes and then of the `next`.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        let mut crc = crc32fast::Hasher::new_with_initial(self.crc32);
        crc.combine(&crc32fast::Hasher::new_with_initial_len(
            next.crc32, next.bytes,
        ));
        Self {
            bytes: self.bytes.saturating_add(next.bytes),
            crc32: crc.finalize(),
        }
    }

    /// Fails unless they are those of `bytes`.
    pub fn check(self, bytes: &[u8]) -> Result<(), Damage> {
        Damage::unless(self == Self::of(bytes), "it fails its checksum")
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for Hashed {
    fn from_iter<I: IntoIterator<Item = T>>(pieces: I) -> Self {
        let (mut bytes, mut crc) = (0, crc32fast::Hasher::new());
        for piece in pieces {
            bytes += piece.as_ref().len() as u64;
            crc.update(piece.as_ref());
        }
        let crc32 = crc.finalize();
        Self { bytes, crc32 }
    }
}

impl Excerpt {
    /// Where it lies.
    pub fn range(&self) -> Range<u64> {
        self.start..self.start.saturating_add(self.text.bytes)
    }

    /// Fails unless it has these `bytes`.
    pub fn check(&self, bytes: &[u8]) -> Result<(), Damage> {
        self.text.check(bytes)
    }

    /// The files in these `bytes`, if they are this section of the manifest that has `overview`.
    pub fn files(&self, overview: &Overview, bytes: &[u8]) -> Result<Vec<File>, Damage> {
        self.check(bytes)?;
        let list = [b"[", bytes, b"]"].concat();
        let files: Vec<File> = serde_json::from_slice(&list).map_err(Damage::new)?;
        check_files(&overview.form, &files).map(|()| files)
    }
}

impl Section {
    /// What stands between two sections, as between two files.
    pub const SEPARATOR: &[u8] = b",";

    /// The sections that list `files`, and the text of them all.
    pub(super) fn encode(files: &[File]) -> (Vec<Self>, Vec<u8>) {
        let (sections, texts): (_, Vec<_>) = files.chunks(SECTION_FILES).map(Self::of).unzip();
        (sections, texts.join(Self::SEPARATOR))
    }

    /// The one section that lists `files`, and its text.
    fn of(files: &[File]) -> (Self, Vec<u8>) {
        let entry = |file| serde_json::to_vec(file).expect("an entry serializes");
        let text = Vec::from_iter(files.iter().map(entry)).join(Self::SEPARATOR);
        let section = Self {
            text: Hashed::of(&text),
            files: files.len() as u32,
            first_key: (files.iter().map(|it| &it.first_key).min().cloned()).unwrap_or_default(),
            last_key: (files.iter().map(|it| &it.last_key).max().cloned()).unwrap_or_default(),
        };
        (section, text)
    }

    /// The size and the checksum of the text of all the `sections`.
    pub(super) fn joined(sections: &[Self]) -> Hashed {
        let separator = Hashed::of(Self::SEPARATOR);
        let texts = sections.iter().map(|it| it.text);
        (texts.reduce(|all, next| all.then(separator).then(next))).unwrap_or_default()
    }
}

impl Overview {
    /// The bytes of the manifest before its first file's.
    pub fn encode_head(&self) -> Vec<u8> {
        let mut bytes = self.head.encode_unsealed();
        bytes.truncate(bytes.len() - EMPTY_END.len());
        bytes
    }
}

impl ManifestIndex {
    pub(super) fn new(job: JobId, overview: &Overview, sections: Vec<Section>) -> Self {
        Self {
            version: VERSION.into(),
            job,
            head: Hashed::of(&overview.encode_head()),
            sections,
        }
    }

    /// That of `manifest` as this version encodes it, if it is [worth storing](Self::is_worth_storing).
    pub fn of(manifest: &Manifest) -> Option<Self> {
        let (job, _) = JobId::of_part(&manifest.files.get(SECTION_FILES)?.path)?;
        let sections = manifest.files.chunks(SECTION_FILES);
        let sections = sections.map(|files| Section::of(files).0).collect();
        Some(Self::new(job, &manifest.clone().into(), sections))
    }

    /// Whether its manifest is so long that a reader gains by it.
    pub fn is_worth_storing(&self) -> bool {
        self.files() > SECTION_FILES as u64
    }

    /// Whether all that it says is true of `manifest`, however it divides the files.
    pub fn describes(&self, manifest: &Manifest) -> bool {
        let mut rest = &manifest.files[..];
        let is_next = |section: &Section| {
            let files = rest.split_off(..section.files as usize);
            files.is_some_and(|files| Section::of(files).0 == *section)
        };
        self.sections.iter().all(is_next) && self.whole() == Hashed::of(&manifest.encode())
    }

    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        seal(self)
    }

    /// Parses an index.
    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        let index: Self = unseal(bytes)?;
        Damage::check_format(index.version, VERSION).map(|()| index)
    }

    /// The size and the checksum of all the manifest's bytes.
    pub fn whole(&self) -> Hashed {
        self.before_tail().then(self.tail().text)
    }

    /// The bytes of the manifest after its last file's.
    pub fn encode_tail(&self) -> Vec<u8> {
        let sealed = self.before_tail().then(Hashed::of(b"]"));
        format!("]{}", seal_of(sealed.crc32)).into_bytes()
    }

    /// Where those lie. A manifest that has them there is the one that this is the index of.
    pub fn tail(&self) -> Excerpt {
        Excerpt {
            start: self.before_tail().bytes,
            text: Hashed::of(&self.encode_tail()),
        }
    }

    /// Where the bytes before its first file's lie.
    pub fn head(&self) -> Range<u64> {
        0..self.head.bytes
    }

    /// The overview of the manifest that has these `bytes` there.
    pub fn overview(&self, bytes: &[u8]) -> Result<Overview, Damage> {
        self.head.check(bytes)?;
        let bytes = [bytes, EMPTY_END].concat();
        check_format(&bytes)?;
        let head: Manifest = serde_json::from_slice(&bytes).map_err(Damage::new)?;
        let files = self.files();
        head.check_head(files > 0)
            .map(|()| Overview { head, files })
    }

    /// The sections that are `wanted`, by their first key and their last.
    pub fn sections(&self, wanted: impl Fn(&[u8], &[u8]) -> bool) -> Vec<Excerpt> {
        let (mut start, mut excerpts) = (self.head.bytes, Vec::new());
        for section in &self.sections {
            let text = section.text;
            let excerpt = Excerpt { start, text };
            start = (excerpt.range().end).saturating_add(Section::SEPARATOR.len() as u64);
            excerpts.extend(wanted(&section.first_key, &section.last_key).then_some(excerpt));
        }
        excerpts
    }

    fn before_tail(&self) -> Hashed {
        self.head.then(Section::joined(&self.sections))
    }

    fn files(&self) -> u64 {
        self.sections.iter().map(|it| u64::from(it.files)).sum()
    }
}
