//! The delete files of an Iceberg table, and the data files that each applies to.
//!
//! One delete file can apply to every file of a table, so data files share their lists. A job stores the whole index once,
//! among its records, and its [`Target`](crate::table::Target) names that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::formats::sealed::seal;
use crate::input::InputFile;
use crate::names::RECORDS;

/// A Parquet file that takes rows away from data files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteFile {
    /// The URL of its folder, with the last slash.
    pub folder: String,
    /// Its name in that folder, and the version that it must keep.
    pub pin: InputFile,
    /// The field ids of the columns by whose values it names rows. With none, it names them by file and position.
    pub equality_ids: Vec<i32>,
}

/// The delete files that apply to some data files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletes {
    /// Each delete file, once.
    pub files: Vec<DeleteFile>,
    /// Each distinct list of them, as indexes into `files`.
    pub lists: Vec<Vec<usize>>,
    /// The data files that any applies to, by their paths in the input.
    pub data: BTreeMap<String, Affected>,
    /// The number of the first row of each data file, by its path, if the job's rows are numbered.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_rows: BTreeMap<String, u64>,
    /// The numbers of the rows that stay, if the others are duplicates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub originals: Option<Originals>,
}

/// The field id of the column that has each row's number. A job whose target has it gets it for the files that lack it.
pub const ROW_NUMBER_ID: i32 = 2_147_483_010;

/// The rows that repeat no earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Originals {
    /// The Parquet files that have their [numbers](ROW_NUMBER_ID) in order, each with its least and its greatest.
    pub files: Vec<(DeleteFile, [u64; 2])>,
    /// How many they are.
    pub count: u64,
    /// How many other rows no delete file has taken away.
    pub duplicates: u64,
}

/// A data file that delete files apply to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    /// Its URL as the table spells it, which is how deletes by position name it.
    pub listed_as: String,
    /// The index of its delete files among [`Deletes::lists`].
    pub list: usize,
}

impl DeleteFile {
    /// Where it is.
    pub fn url(&self) -> String {
        format!("{}{}", self.folder, self.pin.path)
    }
}

impl Deletes {
    /// The delete files that apply to the data file at `path`.
    pub fn of(&self, path: &str) -> impl Iterator<Item = &DeleteFile> {
        let list = self.data.get(path).map(|it| &self.lists[it.list]);
        list.into_iter().flatten().map(|&it| &self.files[it])
    }

    /// The name and the bytes of the index as a record under a job's OUTPUT, unless it is empty. No other index has that
    /// name, so a sort of other deletes is another job.
    pub fn record(&self) -> Option<(String, Vec<u8>)> {
        let bytes = (*self != Self::default()).then(|| seal(self))?;
        let crc = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes);
        Some((format!("{RECORDS}input-deletes-{crc:016x}.list"), bytes))
    }
}
