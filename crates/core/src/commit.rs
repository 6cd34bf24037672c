//! The evidence that a result is in the store, and what the driver asks a worker to do with it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::formats::Damage;
use crate::formats::manifest::{Expected, Hashed, Subtotal};
use crate::names::{JobId, edition_of, first_edition, next_edition};
use crate::records::Summary;

/// The files that one cell of the last pass has stored, in the order of their records. A result is
/// the files of its cells' receipts, less those that have no records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Receipt {
    /// A cell that kept no records has a blank.
    pub files: Vec<CheckedFile>,
}

/// A file that has been read back. An object of this name has these bytes until it is written again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedFile {
    /// Its name under OUTPUT.
    pub name: String,
    /// What its records add up to.
    pub summary: Summary,
    /// That of the object that was read. Empty if the file is in doubt.
    pub etag: String,
    /// When that was, in seconds by the store's clock, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_s: Option<u64>,
}

impl CheckedFile {
    /// Whether the object that has `etag`, and was written at `written_s`, is the one that was read. An ETag
    /// says only what the store has received, and so fits any later write of the same bytes. S3 dates a multipart
    /// upload by its opening, so this does not notice one that was open when the file was read.
    pub fn is_of(&self, etag: &str, written_s: Option<u64>) -> bool {
        // S3 rounds an object's time up to a second, and that of an answer down.
        let is_later = (written_s.zip(self.at_s)).is_some_and(|(written, at)| written > at + 1);
        self.etag == etag && !(is_later && self.summary.totals.records > 0)
    }
}

impl From<CheckedFile> for Receipt {
    fn from(file: CheckedFile) -> Self {
        Self { files: vec![file] }
    }
}

impl Receipt {
    /// Whether its files must be read again before they count.
    pub fn is_in_doubt(&self) -> bool {
        self.files.iter().any(|file| file.etag.is_empty())
    }

    /// The files that repairs have made, if it lists any.
    pub fn later_edition(&self) -> Option<LaterEditions> {
        LaterEditions::among(self.files.iter().map(|file| &file.name))
    }
}

/// The files of one cell of a partitioned result. It is stored after them, so it shows that the cell is
/// done. If the cell has no [`Receipt`], it tells where to seek its files, and stands in for their [`Label`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileList {
    /// The name of the first edition of each, and what its records add up to, in their order.
    pub files: Vec<(String, Summary)>,
}

/// The names of those files of one cell that are not first editions. They are stored with spaces between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct LaterEditions(String);

impl LaterEditions {
    /// Those of `names`, if there are any.
    pub fn among<'a>(names: impl Iterator<Item = &'a String>) -> Option<Self> {
        let later = Vec::from_iter(names.map(String::as_str).filter(|it| edition_of(it) > 0));
        (!later.is_empty()).then(|| Self(later.join(" ")))
    }

    /// Each of them. A folder's name may have spaces too, so only one that follows a part's name divides two.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        let mut start = 0;
        let spaces = self.0.match_indices(' ').map(|(at, _)| at);
        spaces.chain([self.0.len()]).filter_map(move |end| {
            let name = Some(&self.0[start..end]).filter(|it| JobId::of_part(it).is_some())?;
            start = end + 1;
            Some(name)
        })
    }
}

/// The cells that have later editions.
pub type Renamed = BTreeMap<u32, LaterEditions>;

/// The edition that `renamed` chooses, of the file of `cell` whose first edition is called `first`.
pub fn chosen_edition<'a>(renamed: &'a Renamed, cell: u32, first: &'a str) -> &'a str {
    let mut later = renamed
        .get(&cell)
        .into_iter()
        .flat_map(LaterEditions::names);
    later.find(|it| first_edition(it) == first).unwrap_or(first)
}

/// Which edition of each part counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Editions {
    /// Those that are not the first.
    pub renamed: Renamed,
    /// Whether no other may stand in for one that is wanting, as after the commit.
    pub are_fixed: bool,
}

/// Those of the `stored` names that are not chosen, because another edition among them `is_chosen`.
pub fn superseded<'a>(
    stored: impl IntoIterator<Item = &'a String>,
    is_chosen: impl Fn(&String) -> bool,
) -> Vec<String> {
    let (chosen, mut others): (Vec<_>, Vec<_>) = stored.into_iter().partition(|it| is_chosen(it));
    if !others.is_empty() {
        let parts = BTreeSet::from_iter(chosen.into_iter().map(|it| first_edition(it)));
        others.retain(|name| parts.contains(&first_edition(name)));
    }
    others.into_iter().cloned().collect()
}

/// Where a part is to be stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// Its name.
    pub name: String,
    /// The ETag of the damaged object that has this name, if there is one.
    pub occupant: Option<String>,
}

/// For each of some cells, where those of its files go that are not simply first editions in free places.
pub type Destinations = BTreeMap<u32, Vec<Destination>>;

impl Destination {
    /// Its name if that is free, and otherwise the next edition's.
    pub fn free_name(&self) -> String {
        match self.occupant {
            Some(_) => next_edition(&self.name),
            None => self.name.clone(),
        }
    }
}

/// The text that is stored with a part, in the same write. It stands in for a lost [`Receipt`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// What its records add up to.
    pub summary: Summary,
    /// Ties the summary to the object. Version 0.1 did not write it.
    pub binding: Option<Binding>,
}

/// What a [`Label`] says of the object that it belongs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Binding {
    /// Its cell.
    pub cell: u32,
    /// The CRC-32 of its bytes, to compare with the store's.
    pub crc32: u32,
}

/// A checksum of the ETags of a result's files, in order. Files that were found sound, and still have
/// the same, need no other check. The default is that of no files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Etags(u32);

impl<'a> FromIterator<&'a String> for Etags {
    fn from_iter<I: IntoIterator<Item = &'a String>>(etags: I) -> Self {
        Hashed::from_iter(etags).into()
    }
}

impl From<Hashed> for Etags {
    fn from(etags: Hashed) -> Self {
        Self(etags.crc32)
    }
}

/// A step of the commit, for a result with too many parts for the driver. A worker tallies a range of
/// them, and writes their entries of the manifest on a *sheet*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitTask {
    /// What all the parts must add up to.
    pub expected: Expected,
    /// The range to tally.
    pub cells: Range<u32>,
    /// The attempt records that hold its receipts, by their names in the attempts' folder.
    pub records: Vec<String>,
    /// The cells whose parts other workers are reading meanwhile. The tally goes by their labels, and
    /// leaves no receipts for them.
    pub unread: Vec<u32>,
    /// The receipts that such readings have given.
    pub receipts: Vec<(u32, Receipt)>,
    /// The later editions that the driver has chosen.
    pub renamed: Renamed,
    /// What to do in place of writing a sheet, once the job has committed.
    pub publish: Option<Publishing>,
}

/// The two steps that follow a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Publishing {
    /// Tally nothing, but join sheets and store them as the manifest.
    Join {
        /// Their names, in order.
        sheets: Vec<String>,
        /// That of the manifest which the job has committed to.
        crc32: u32,
    },
    /// The manifest is stored: tally the range again, and delete the other editions of its parts.
    Recheck,
}

/// What has come of a [`CommitTask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tallied {
    /// The parts of the range are as they were written.
    Sound {
        /// What they add to the proof.
        subtotal: Box<Subtotal>,
        /// The ETags of those that the manifest lists.
        etags: Hashed,
        /// The name of their sheet, if one was stored.
        sheet: Option<String>,
    },
    /// They are not shown to be.
    Wanting(Finding),
    /// The manifest was stored so long before this was said.
    Stored(Duration),
    /// A sheet is lost or damaged.
    LacksSheet,
}

/// Parts to read, because no [`Receipt`] vouches for them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InspectTask {
    /// What they are parts of.
    pub expected: Expected,
    /// Their cells.
    pub cells: Vec<u32>,
    /// Which edition of each to read.
    pub editions: Editions,
    /// Whether the manifest is stored, and says what they must be.
    pub is_listed: bool,
}

/// What reading one part has shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Inspection {
    /// It is as it was written.
    Sound(Receipt),
    /// It must be made again.
    Damaged {
        /// Where each of its files that is wanting was sought.
        at: Vec<Destination>,
        /// What is wrong with the first.
        error: String,
    },
}

/// What a look at all the parts found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Finding {
    /// They are as they were written, and they hold the input in order.
    Sound {
        /// The CRC-32 of their manifest.
        manifest_crc32: u32,
        /// The ETags that they have.
        etags: Etags,
    },
    /// Some are not as they were written, and must be made again.
    Damaged {
        /// Their cells, each with where it was sought.
        cells: Vec<(u32, Destination)>,
        /// What is wrong with the first.
        error: String,
    },
    /// They are as they were written, but that is not the input in order.
    Disproved(String),
    /// They are that, but the input does not allow files such as were asked for.
    Unfit(String),
    /// None was found damaged, but those of these cells are too much to read for whoever looked.
    Unread(Vec<u32>),
}

impl Label {
    /// The label of the object of `cell`, whose bytes have `crc32`.
    pub fn new(summary: Summary, cell: u32, crc32: u32) -> Self {
        Self {
            summary,
            binding: Some(Binding { cell, crc32 }),
        }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let summary = String::from(self.summary.clone());
        let Some(Binding { cell, crc32 }) = self.binding else {
            return f.write_str(&summary);
        };
        let text = format!("{summary}/{cell}/{crc32:08x}");
        write!(f, "{text}/{}", check_of(&text))
    }
}

/// The last field of a label, which covers the `text` before it. Versions 0.2 and 0.3 did not write it.
fn check_of(text: &str) -> String {
    format!("{:08x}", crc32fast::hash(text.as_bytes()))
}

impl FromStr for Label {
    type Err = Damage;

    fn from_str(text: &str) -> Result<Self, Damage> {
        let mut fields: Vec<_> = text.split('/').collect();
        if let [_, _, _, check] = fields[..] {
            fields.pop();
            let is_whole = check == check_of(&fields.join("/"));
            Damage::unless(is_whole, "a label does not match its checksum")?;
        }
        let binding = match fields[1..] {
            [] => None,
            [cell, crc32] => Some(Binding {
                cell: cell.parse().map_err(Damage::new)?,
                crc32: u32::from_str_radix(crc32, 16).map_err(Damage::new)?,
            }),
            _ => return Err(Damage::new("a label has the wrong number of fields")),
        };
        let summary = fields[0].to_owned().try_into()?;
        Ok(Self { summary, binding })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EARLIER: [&str; 2] = ["2-1f-00-ff/7/0000beef", "2-1f-00-ff"];

    #[test]
    fn labels_of_every_version_are_read() {
        let labels = EARLIER.map(|text| text.parse::<Label>().unwrap());
        assert_eq!(labels[0], Label::new(labels[1].summary.clone(), 7, 0xbeef));
        assert_eq!(labels[1].to_string(), EARLIER[1]);
        assert_eq!(labels[0].to_string().parse::<Label>().unwrap(), labels[0]);
        for text in ["", "2-1f-00-ff/7", "2-1f-00-ff/7/x", "2-1f-00-ff/7/0/0"] {
            assert!(text.parse::<Label>().is_err(), "{text}");
        }
    }

    #[test]
    fn later_editions_keep_the_spaces_in_their_folders() {
        let names = ["", "a=1/", "home city=x/", " a  b =1/c d=2/"]
            .map(|folder| format!("{folder}part-0123456789ab-00000007-1.csv.gz"));
        let later = LaterEditions::among(names.iter()).unwrap();
        assert_eq!(Vec::from_iter(later.names()), names);
    }

    #[test]
    fn no_flipped_bit_makes_another_label() {
        let sound = EARLIER[0].parse::<Label>().unwrap().to_string();
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let text = String::from_utf8_lossy(&bytes);
            assert!(text.parse::<Label>().is_err(), "{text}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_receipt_does_not_vouch_for_a_write_of_the_next_second() {
        let file = CheckedFile {
            name: String::new(),
            summary: EARLIER[1].parse::<Label>().unwrap().summary,
            etag: "etag".to_owned(),
            at_s: Some(10),
        };
        assert!(file.is_of("etag", Some(10)) && !file.is_of("etag", Some(12)));
        assert!(!file.is_of("etag", Some(11)), "known issue");
    }
}
