//! Recognising tables of Delta Lake, Hudi, Iceberg, Spark's streaming and Hive's transactions.
//!
//! Such a table keeps the files that it has replaced, and only its log says which files and rows
//! are current. So a sort of any files under it would bring deleted rows back.

use std::collections::BTreeMap;

use super::file::{folders, split_name};
use super::{InputFile, Refusal};

const DELTA: &str = "_delta_log/";
const HUDI: &str = ".hoodie/";
/// Hudi keeps a file whose name starts so in each partition.
pub const HUDI_PARTITION: &str = ".hoodie_partition_metadata";
const ICEBERG: &str = "metadata/";
const SPARK: &str = "_spark_metadata/";
/// The folder in an Iceberg table that has this program's records. It is there before the table's first commit.
const TABLE_RECORDS: &str = "_skysort/";

/// The folders, directly in a table's, that may hold its log, each with the usual names in it.
pub const LOG_FOLDERS: [(&str, &[&str]); 4] = [
    (DELTA, &["00000000000000000000.json", "_last_checkpoint"]),
    (HUDI, &["hoodie.properties"]),
    (ICEBERG, &["v1.metadata.json"]),
    (SPARK, &["0"]),
];

/// Those that a table has which this program writes to. Only the second is there before its first commit.
pub const OWN_LOG_FOLDERS: [(&str, &[&str]); 2] =
    [(ICEBERG, &["v1.metadata.json"]), (TABLE_RECORDS, &[])];

/// Whether `name` alone shows that a folder is a log, whatever it holds.
pub fn is_log_folder(name: &str) -> bool {
    format_of_log(&format!("{name}/*")).is_some()
}

/// The tables that have been found under one folder.
#[derive(Debug)]
pub struct TableLogs {
    /// The URL of that folder.
    folder: String,
    /// The format of each table and the path of a file of its log, by the path of its folder.
    tables: BTreeMap<String, (&'static str, String)>,
}

impl TableLogs {
    /// The tables whose logs are among the `paths` under the URL `folder`.
    pub fn find<'a>(folder: String, paths: impl IntoIterator<Item = &'a str>) -> Self {
        let mut tables = BTreeMap::new();
        for path in paths {
            if let Some((table, format)) =
                folders(path).find_map(|table| Some((table, format_of_log(&path[table.len()..])?)))
                && !tables.contains_key(table)
            {
                tables.insert(table.to_owned(), (format, path.to_owned()));
            }
        }
        Self { folder, tables }
    }

    /// The format of the first.
    pub fn format(&self) -> Option<&'static str> {
        self.tables.values().next().map(|(format, _)| *format)
    }

    /// A path from the log of each.
    pub fn into_paths(self) -> Vec<String> {
        self.tables.into_values().map(|(_, path)| path).collect()
    }

    /// Refuses `files`, which are under the same folder, if any is in a table.
    pub fn check_files(&self, files: &[InputFile]) -> Result<(), Refusal> {
        files.iter().try_for_each(|file| self.check(&file.path))
    }

    /// Refuses `path` if it is in a table. The empty path is the folder itself.
    pub fn check(&self, path: &str) -> Result<(), Refusal> {
        match folders(path).find_map(|table| self.tables.get_key_value(table)) {
            None => Ok(()),
            Some((table, (format, log))) => Err(Refusal::LoggedTable {
                folder: format!("{}{table}", self.folder),
                format: (*format).to_owned(),
                log: format!("{}{log}", self.folder),
            }),
        }
    }
}

/// Refuses `files` in `folder` if any is in a folder of Hive's transactions. Their log is in its
/// metastore.
pub(super) fn check_hive(folder: &str, files: &[InputFile]) -> Result<(), Refusal> {
    let found = files.iter().find_map(|file| hive_folder(&file.path));
    found.map_or(Ok(()), |path| Err(hive_table(&format!("{folder}{path}"))))
}

/// Refuses the files that links lead to, by their `urls`, if they are in more than one such folder.
pub fn check_hive_targets(urls: &[String]) -> Result<(), Refusal> {
    let mut found = urls.iter().filter_map(|url| hive_folder(url));
    let first = found.next();
    let other = found.find(|&it| Some(it) != first);
    other.map_or(Ok(()), |url| Err(hive_table(url)))
}

/// Refuses the folder of transactions at `url` if one of the folders `beside` it is of a later one,
/// which may have changed or deleted its rows.
pub fn check_hive_neighbours(url: &str, beside: &[String]) -> Result<(), Refusal> {
    let last_id = |folder| write_ids(folder)?.last()?.parse::<u64>().ok();
    let own = last_id(url);
    let table = split_name(url.trim_end_matches('/')).0;
    match beside.iter().find(|other| last_id(other) > own) {
        Some(later) => Err(hive_table(&format!("{table}{later}"))),
        None => Ok(()),
    }
}

/// The refusal of the table that has the folder of transactions at `url`.
fn hive_table(url: &str) -> Refusal {
    let folder = split_name(url.trim_end_matches('/')).0;
    Refusal::LoggedTable {
        folder: if folder.is_empty() { "./" } else { folder }.to_owned(),
        format: "Hive's transactions".to_owned(),
        log: url.to_owned(),
    }
}

/// The folder of Hive's transactions that the file at `path` is in: `base_0000007`,
/// `delta_0000008_0000009` or `delete_delta_…`. An id of more than seven digits may be a date, and
/// counts only if the file is named as Hive's are.
fn hive_folder(path: &str) -> Option<&str> {
    let is_id = |id: &&str| id.len() == 7 || is_hives(split_name(path).1);
    folders(path).find(|folder| write_ids(folder).is_some_and(|ids| ids.iter().all(is_id)))
}

/// The same, if that folder is so like Hive's that a later one beside it may have changed its rows.
/// A number with no leading zero may be anybody's.
pub fn sure_hive_folder(path: &str) -> Option<&str> {
    let is_padded = |ids: Vec<&str>| ids[0].starts_with('0');
    hive_folder(path)
        .filter(|it| is_hives(split_name(path).1) || write_ids(it).is_some_and(is_padded))
}

/// Whether `name` has the three fields of Hudi's files: a group, a writer and a commit.
pub fn may_be_hudis(name: &str) -> bool {
    name.split('_').count() >= 3
}

/// The ids in the name of `folder`, if it is named as one of Hive's transactions.
fn write_ids(folder: &str) -> Option<Vec<&str>> {
    let name = split_name(folder.trim_end_matches('/')).1;
    let mut fields = name.trim_start_matches("delete_").split('_');
    let count = match fields.next()? {
        "base" => 1,
        "delta" => 2,
        _ => return None,
    };
    (0..count)
        .map(|_| fields.next().filter(|id| has_digits(id, 7)))
        .collect()
}

/// Whether `name` is like `bucket_00000` or `000000_0`, as the files of Hive's tables are.
fn is_hives(name: &str) -> bool {
    let mut fields = name.split(['_', '.']);
    match (fields.next(), fields.next()) {
        (Some("bucket"), Some(number)) => has_digits(number, 5),
        (Some(task), Some(attempt)) => {
            task.starts_with('0') && has_digits(task, 6) && has_digits(attempt, 1)
        }
        _ => false,
    }
}

/// Whether `text` is all digits, and has at least the `fewest`.
fn has_digits(text: &str, fewest: usize) -> bool {
    text.len() >= fewest && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The format in whose tables `path` is a file of the log.
fn format_of_log(path: &str) -> Option<&'static str> {
    if path.starts_with(HUDI_PARTITION) {
        return Some("Hudi");
    }
    let (folder, name) = path.split_at(path.find('/')? + 1);
    match folder {
        _ if name.is_empty() => None,
        DELTA => Some("Delta Lake"),
        HUDI => Some("Hudi"),
        SPARK => Some("Spark's streaming"),
        ICEBERG if is_iceberg_metadata(name) => Some("Iceberg"),
        TABLE_RECORDS => Some("Iceberg"),
        _ => None,
    }
}

/// Any folder may be called `metadata`, so the names in it decide: `00001-UUID.metadata.json` or
/// `v1.metadata.json`, a manifest list `snap-ID.avro`, or a manifest `UUID-m0.avro`.
fn is_iceberg_metadata(name: &str) -> bool {
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    // Hadoop keeps a `.NAME.crc` beside each, and those are listed first.
    let name = name.trim_start_matches('.').trim_end_matches(".crc");
    if let Some(stem) = name.strip_suffix(".avro") {
        let manifest = stem.rsplit_once("-m");
        return stem.starts_with("snap-") || manifest.is_some_and(|(_, number)| is_number(number));
    }
    let version = match name.strip_prefix('v') {
        Some(rest) => rest.split_once('.'),
        None => name.split_once('-'),
    };
    name.contains(".metadata.json") && version.is_some_and(|(number, _)| is_number(number))
}
