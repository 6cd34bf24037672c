//! The proof that must pass before there is a manifest. It is made from all the files at once, or from
//! a subtotal for each range of them, and both ways give the same manifest.

use serde::{Deserialize, Serialize};

use super::{
    COMPRESSED_FORMAT, ENCODED_FORMAT, File, Hashed, Manifest, ManifestIndex, Overview,
    PIECES_FORMAT, PLAIN_FORMAT, Section, TABLE_FORMAT, check_files,
};
use crate::facts::{Census, Sifted};
use crate::form::Form;
use crate::formats::Damage;
use crate::formats::job::Job;
use crate::names::{JobId, Series};
use crate::records::{Edges, Summary, Ties, Totals};
use crate::safeguard::Safeguard;
use crate::table::{Column, Compression, Profile, key};

/// What the parts of a job must add up to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expected {
    /// The job.
    pub job: JobId,
    /// How its records are read and written.
    pub form: Form,
    /// Its columns, if they are known.
    pub schema: Vec<Column>,
    /// The columns or fields that hold its keys, by the keys' names.
    pub key_columns: Vec<Column>,
    /// What its rows showed of their columns, if the parts are Parquet.
    pub profile: Option<Profile>,
    /// The census of each key over those rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub census: Vec<Census>,
    /// What was done about equal keys.
    pub ties: Ties,
    /// Up to how many bytes of records a group must lie in one of them.
    #[serde(default)]
    pub together_bytes: u64,
    /// How many there are, with those that came out blank.
    pub parts: u32,
    /// The size of the input.
    pub bytes: u64,
    /// What the workers read from it. Nothing if the comparison has been made already: by the one
    /// worker of a job of one pass, or by the driver that committed.
    pub read: Option<Totals>,
    /// The rows that they left out.
    #[serde(default, skip_serializing_if = "Sifted::is_empty")]
    pub sifted: Sifted,
    /// Files beside the input that were not sorted.
    pub skipped: Vec<String>,
}

/// What the files of some consecutive cells add to the proof. It is small however many they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtotal {
    sums: Sums,
    /// The entries of the first file and of the last.
    ends: Vec<File>,
    seams: Vec<Seam>,
    sections: Vec<Section>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sums {
    /// The records that the files account for, as they were read from the input.
    taken: Totals,
    kept: Totals,
    dropped: Totals,
    dropped_nulls: u64,
    /// How many of the files the manifest lists, and their size.
    files: u64,
    bytes: u64,
    /// Whether any of them lists its pieces.
    has_pieces: bool,
}

/// Stands for some files, in the search for a group that is divided without need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seam {
    edges: Edges,
    /// That of the group which it begins.
    value: Option<String>,
}

impl Subtotal {
    /// The size and the checksum of its files' text in the manifest.
    pub fn text(&self) -> Hashed {
        Section::joined(&self.sections)
    }
}

impl Sums {
    fn plus(mut self, other: &Self) -> Self {
        self.taken += other.taken;
        self.kept += other.kept;
        self.dropped += other.dropped;
        self.dropped_nulls = self.dropped_nulls.saturating_add(other.dropped_nulls);
        self.files = self.files.saturating_add(other.files);
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.has_pieces |= other.has_pieces;
        self
    }
}

impl Expected {
    /// For `job`, whose result has so many `parts`.
    pub fn new(job: &Job, parts: u32, read: Option<Totals>) -> Self {
        Self {
            job: job.id,
            form: job.form.clone(),
            schema: Vec::new(),
            key_columns: Vec::new(),
            profile: None,
            census: Vec::new(),
            ties: job.plan.ties,
            together_bytes: 0,
            parts,
            bytes: job.bytes(),
            read,
            sifted: Sifted::default(),
            skipped: job.skipped.clone(),
        }
    }

    /// The manifest of the named `files`, if their summaries show that they hold what the workers
    /// read from the input, that this was all of the input, and that they hold it in order.
    pub fn prove(&self, files: Vec<(String, Summary)>) -> Result<Manifest, Damage> {
        let (sums, files) = self.add_up(files)?;
        let head = self.head(&sums)?;
        check_files(&self.form, &files).map(|()| Manifest { files, ..head })
    }

    /// What the proof needs of the `files` of some consecutive cells, and their text in the manifest.
    pub fn subtotal(&self, files: Vec<(String, Summary)>) -> Result<(Subtotal, Vec<u8>), Damage> {
        let seams = self.seams(&files);
        let (sums, files) = self.add_up(files)?;
        check_files(&self.form, &files)?;
        let (sections, text) = Section::encode(&files);
        let last = files.last().filter(|_| files.len() > 1);
        let subtotal = Subtotal {
            sums,
            ends: files.first().into_iter().chain(last).cloned().collect(),
            seams,
            sections,
        };
        Ok((subtotal, text))
    }

    /// Does what [`prove`](Self::prove) does, from the `subtotals` of all the cells in order. The index
    /// says what the manifest's bytes will be.
    pub fn prove_subtotals(
        &self,
        subtotals: &[&Subtotal],
    ) -> Result<(Overview, ManifestIndex), Damage> {
        let sums = (subtotals.iter()).fold(Sums::default(), |sums, it| sums.plus(&it.sums));
        let overview = Overview {
            head: self.head(&sums)?,
            files: sums.files,
        };
        let ends = Vec::from_iter(subtotals.iter().flat_map(|it| it.ends.clone()));
        check_files(&self.form, &ends)?;
        let sections = subtotals.iter().flat_map(|it| it.sections.clone());
        let index = ManifestIndex::new(self.job, &overview, sections.collect());
        Ok((overview, index))
    }

    /// What the named `files` add up to, and the entries of those that the manifest lists.
    fn add_up(&self, files: Vec<(String, Summary)>) -> Result<(Sums, Vec<File>), Damage> {
        let (mut sums, mut entries) = (Sums::default(), Vec::new());
        for (name, part) in files {
            Damage::unless(part.disorder.is_none(), "a file is out of order")?;
            let encoded = part.encoded.as_deref();
            let mut own = Sums {
                taken: encoded.map_or(part.totals, |it| it.taken),
                kept: part.totals,
                dropped: encoded.map(|it| it.dropped).unwrap_or_default(),
                dropped_nulls: encoded.map_or(0, |it| it.dropped_nulls),
                ..Sums::default()
            };
            if self.is_plain() || part.totals.records > 0 {
                let entry = self.file(name, part);
                (own.files, own.bytes) = (1, entry.bytes);
                own.has_pieces = !entry.pieces.is_empty();
                entries.push(entry);
            }
            sums = sums.plus(&own);
        }
        Ok((sums, entries))
    }

    /// The manifest, less its list, of files that have these `sums`, if they account for the input.
    fn head(&self, sums: &Sums) -> Result<Manifest, Damage> {
        let Sums {
            taken,
            kept,
            dropped,
            dropped_nulls,
            ..
        } = *sums;
        if let Some(read) = self.read.filter(|&read| read != taken)
            && !Safeguard::Proof.is_removed()
        {
            return Err(Damage::new(format!(
                "the files hold {taken}, but the input had {read}"
            )));
        }
        // A table's rows are summed in another form when they are taken.
        let adds_up = || {
            !self.form.layout().is_fixed() || [kept, dropped].into_iter().sum::<Totals>() == taken
        };
        Damage::unless(
            kept.records.checked_add(dropped.records) == Some(taken.records) && adds_up(),
            "the records that were kept and dropped are not those that were read",
        )?;
        Damage::unless(
            !self.form.layout().is_fixed()
                || taken.records.checked_mul(self.form.layout().unit()) == Some(self.bytes),
            "the count of records does not match the input's size",
        )?;
        let head = Manifest {
            format: match self.form.compression() {
                Compression::None if self.is_plain() => PLAIN_FORMAT,
                _ if self.form.table().is_some() => TABLE_FORMAT,
                _ if sums.has_pieces => PIECES_FORMAT,
                Compression::None => ENCODED_FORMAT,
                _ => COMPRESSED_FORMAT,
            },
            records: kept.records,
            bytes: sums.bytes,
            checksum: kept.checksum,
            form: self.form.clone(),
            schema: self.schema.clone(),
            profile: self.profile.clone(),
            census: self.census.iter().map(Census::without_places).collect(),
            ties: self.ties,
            dropped: self.ties.unique.then_some(dropped),
            dropped_nulls: (dropped_nulls > 0).then_some(dropped_nulls),
            filtered: (self.form.table())
                .and_then(|it| it.edits.condition.as_ref())
                .map(|_| self.sifted.filtered),
            deleted: Some(self.sifted.deleted).filter(|&it| it > 0),
            rejected: (self.form.table())
                .filter(|it| it.edits.may_reject())
                .map(|_| self.sifted.rejected),
            new_records: Some(self.sifted.presence.new_records).filter(|new| {
                let all = taken.records.saturating_add(self.sifted.records());
                self.sifted.rejected.records > 0 && (1..all).contains(new)
            }),
            skipped: self.skipped.clone(),
            job: (sums.files == 0).then_some(self.job),
            files: Vec::new(),
        };
        head.check_head(sums.files > 0).map(|()| head)
    }

    /// Why `files` that hold the input in order are still not what was asked for, if they are not.
    pub fn objection(&self, files: &[(String, Summary)]) -> Option<String> {
        let mut encoded = files.iter().filter_map(|it| it.1.encoded.as_ref());
        self.objection_at(
            self.seams(files).iter(),
            encoded.any(|it| it.dropped_nulls > 0),
        )
    }

    /// The same, from the `subtotals` of all the cells in order.
    pub fn objection_to_subtotals(&self, subtotals: &[&Subtotal]) -> Option<String> {
        let drops_nulls = subtotals.iter().any(|it| it.sums.dropped_nulls > 0);
        self.objection_at(subtotals.iter().flat_map(|it| &it.seams), drops_nulls)
    }

    fn objection_at<'a>(
        &self,
        mut seams: impl Iterator<Item = &'a Seam> + Clone,
        drops_nulls: bool,
    ) -> Option<String> {
        let table = self.form.table().filter(|_| drops_nulls);
        if let Some(why) = table.and_then(|it| self.sifted.presence.objection_to_equal_nulls(it)) {
            return Some(why);
        }
        let edges = seams.clone().map(|it| it.edges);
        let at = Edges::needless_division(edges, self.together_bytes)?;
        let value = seams.nth(at)?.value.as_ref();
        let value = match (self.form.table(), value) {
            (None, _) => "one key".to_owned(),
            (_, None) => "the value null".to_owned(),
            (_, Some(value)) => format!("the value {value:?}"),
        };
        Some(match self.ties.unique {
            true => format!(
                "the rows of {value} have too many duplicates to be kept in one file as those are \
                 dropped; sort with only --unique, and then sort that result with --keep-together"
            ),
            false => format!(
                "the records of {value} fit --file-size, but with their keys they take too much room \
                 to be kept in one file; sort by fewer columns, or pass a larger --file-size"
            ),
        })
    }

    /// A few seams that stand for `files`, whatever files lie around them. Of the groups that both
    /// begin and end in `files`, they keep only the first that is divided without need.
    fn seams(&self, files: &[(String, Summary)]) -> Vec<Seam> {
        let edges_of = |part: &Summary| part.encoded.as_ref().map(|it| it.edges);
        let edges = Vec::from_iter(files.iter().map(|it| edges_of(&it.1).unwrap_or_default()));
        let continuing = |files: &[Edges]| Seam {
            edges: Edges {
                continued: (files.iter()).fold(0, |sum, it| it.continued.saturating_add(sum)),
                begun: 0,
            },
            value: None,
        };
        let beginners = Vec::from_iter((0..edges.len()).filter(|&at| edges[at].begun > 0));
        let end_of = |number: usize| beginners.get(number).map_or(edges.len(), |at| at + 1);
        let group = |number: usize| {
            let at = beginners[number];
            let begun = Seam {
                edges: Edges {
                    continued: 0,
                    ..edges[at]
                },
                value: self
                    .values(&files[at].1.last_key)
                    .into_iter()
                    .nth(self.form.table().map_or(0, |it| it.partitions.len()))
                    .flatten(),
            };
            [begun, continuing(&edges[at + 1..end_of(number + 1)])]
        };
        let is_needlessly_divided = |group: &[Seam; 2]| {
            Edges::needless_division(group.iter().map(|it| it.edges), self.together_bytes).is_some()
        };
        let mut seams = vec![continuing(&edges[..end_of(0)])];
        let mut groups = (0..beginners.len()).map(group);
        let last = groups.next_back();
        seams.extend(
            groups
                .find(is_needlessly_divided)
                .into_iter()
                .chain(last)
                .flatten(),
        );
        seams
    }

    /// Whether the parts are the input's fixed-width records, end to end, and so are never blank.
    pub fn is_plain(&self) -> bool {
        self.form.is_plain() && self.ties.are_ignored()
    }

    /// The name of the first edition of the part of `cell`.
    pub fn name(&self, cell: u32) -> String {
        Series::Parts.file_name(self.job, cell, &self.form)
    }

    fn values(&self, key: &[u8]) -> Vec<Option<String>> {
        match self.form.table() {
            Some(table) => key::decode_in(&self.key_columns, &table.keys, key),
            None => Vec::new(),
        }
    }

    fn file(&self, path: String, part: Summary) -> File {
        File {
            path,
            partition: (self.form.partitioned())
                .map_or(Vec::new(), |it| it.partition_values(&part.first_key)),
            bytes: part.file_bytes(&self.form.layout()),
            records: part.totals.records,
            checksum: part.totals.checksum,
            first_values: self.values(&part.first_key),
            last_values: self.values(&part.last_key),
            crc32: part.encoded.as_ref().map(|encoded| encoded.crc32),
            pieces: part.encoded.map_or(Vec::new(), |encoded| encoded.pieces),
            first_key: part.first_key,
            last_key: part.last_key,
        }
    }
}
