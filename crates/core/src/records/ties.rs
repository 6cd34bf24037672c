//! What the last merge does about equal keys, and where that makes its files end.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Block, Layout, Merger, Point};

/// What becomes of records whose keys are equal. By default all are kept, and a file may end
/// between any two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ties {
    /// Whether only the first of each key is kept.
    #[serde(default)]
    pub unique: bool,
    /// Whether files end only where the key's first column changes, as far as their size allows.
    #[serde(default)]
    pub keep_together: bool,
}

/// How far a cell may go on after its cut, to keep a group together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// For so many bytes of records that are kept,
    pub bytes: u64,
    /// or if that is further, for so many of what a file holds of them,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_bytes: Option<u64>,
    /// and not past the cut that is so many later. Cuts can lie much closer than a cell's share.
    pub cuts: u32,
}

/// What a file keeps of the groups at its two ends, in bytes of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edges {
    /// Of the group that an earlier file began, if it goes on with that.
    pub continued: u64,
    /// Of the last group that it begins, if it begins any.
    pub begun: u64,
}

/// Divides the records of a merge into cells.
///
/// The workers on both sides of a cut must agree on where its cell ends, and the later one sees
/// nothing before the cut. So unless ties are ignored, a cell also has the first record after its
/// cut, which tells the later worker what key came last. To keep a group together, it then goes on
/// for as long as the first column of that key does, within its [`Reach`]. The cells that it passes
/// are empty.
#[derive(Debug)]
pub struct Divider<'a> {
    ties: Ties,
    reach: Reach,
    layout: Layout,
    cuts: &'a [Option<Point>],
    /// The cut at which the next cell is planned to end.
    next: usize,
    /// The key of the last record that was taken after a cut, and its first column.
    key: Vec<u8>,
    group: Vec<u8>,
    /// The size of those records, less the ones that are dropped: whole, and as they count for a file.
    kept_bytes: [u64; 2],
    /// For each cut that has been passed, what that was after the cut's first record.
    passed: Vec<[u64; 2]>,
}

impl Ties {
    /// Whether equal keys are treated as any others.
    pub fn are_ignored(&self) -> bool {
        *self == Self::default()
    }
}

impl Reach {
    /// What `record` counts for against the size of a file.
    pub fn bytes_of(&self, layout: &Layout, record: &[u8]) -> u64 {
        match self.file_bytes {
            Some(_) => layout.payload(record).len().max(1) as u64,
            None => record.len() as u64,
        }
    }

    /// About the most that it adds to a file.
    pub fn most_bytes(&self) -> u64 {
        self.bytes.max(self.file_bytes.unwrap_or(0))
    }

    /// Whether no cell goes on.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

impl Edges {
    /// Counts a record of so many `bytes`, which may be the first of its group.
    pub fn push(&mut self, bytes: u64, begins_group: bool) {
        match (begins_group, self.begun) {
            (true, _) => self.begun = bytes,
            (false, 0) => self.continued += bytes,
            (false, _) => self.begun += bytes,
        }
    }

    /// The number of the first of `files` to end with a group that has at most `most_bytes`, and yet
    /// goes on in a later one. It has then outlasted a [`Reach`] that had to be cut short.
    pub fn needless_division(
        files: impl IntoIterator<Item = Self>,
        most_bytes: u64,
    ) -> Option<usize> {
        let (mut first, mut bytes, mut is_divided) = (0, 0u64, false);
        for (number, file) in files.into_iter().enumerate() {
            bytes = bytes.saturating_add(file.continued);
            is_divided |= file.continued > 0;
            if file.begun > 0 {
                if is_divided && bytes <= most_bytes {
                    break;
                }
                (first, bytes, is_divided) = (number, file.begun, false);
            }
        }
        (is_divided && bytes <= most_bytes).then_some(first)
    }
}

impl<'a> Divider<'a> {
    /// For cells that end at the first of `cuts`, the second and so on. After that of the last cell
    /// must come those within its `reach`. The end of a merge has no point.
    pub fn new(ties: Ties, reach: Reach, layout: Layout, cuts: &'a [Option<Point>]) -> Self {
        Self {
            ties,
            reach,
            layout,
            cuts,
            next: 0,
            key: Vec::new(),
            group: Vec::new(),
            kept_bytes: [0; 2],
            passed: Vec::new(),
        }
    }

    /// Gives `take` the records of the next cell. The `prefixes` of a key are its first column, and as
    /// much of it as tells a duplicate.
    pub fn take_cell<S, B, E>(
        &mut self,
        merger: &mut Merger<S, B>,
        prefixes: impl Fn(&[u8]) -> [&[u8]; 2],
        mut take: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E>
    where
        S: Iterator<Item = Result<Block<B>, E>>,
        B: AsRef<[u8]>,
    {
        let (cut, cuts) = (self.next, self.cuts);
        let point = |cut: usize| cuts.get(cut).copied().flatten();
        self.next += 1;
        if self.passed.len() <= cut {
            merger.take_while(point(cut), |record| take(record).map(|()| true))?;
        }
        if self.ties.are_ignored() {
            return Ok(());
        }
        let first = cut.max(self.passed.len().saturating_sub(1));
        for latest in first..cut + self.reach.cuts.max(1) as usize {
            let mut goes_on = true;
            merger.take_while(point(latest + 1), |record| {
                goes_on = self.admit(cut, record, &prefixes);
                if goes_on {
                    self.passed.resize(latest + 1, self.kept_bytes);
                    take(record)?;
                }
                Ok(goes_on)
            })?;
            if !goes_on {
                break;
            }
        }
        Ok(())
    }

    /// What tells a duplicate of the last record that was taken, if that came after the cut of the last cell. The
    /// workers on both sides of that cut have the same, unless one has misread it.
    pub fn shared_key(&self) -> Option<&[u8]> {
        (self.next > 0 && self.passed.len() >= self.next).then_some(&self.key)
    }

    /// Counts `record`, which comes after `cut`, if it belongs to the cell before that.
    fn admit(&mut self, cut: usize, record: &[u8], prefixes: impl Fn(&[u8]) -> [&[u8]; 2]) -> bool {
        let [first_column, key] = prefixes(self.layout.key(record));
        let is_dropped = self.ties.unique && key == self.key;
        let mut kept_bytes = self.kept_bytes;
        if !is_dropped {
            kept_bytes[0] += record.len() as u64;
            kept_bytes[1] += self.reach.bytes_of(&self.layout, record);
        }
        match self.passed.get(cut) {
            None => first_column.clone_into(&mut self.group),
            Some(at_cut) => {
                let is_one_record = self.ties.unique && self.group == self.key;
                let goes_on = self.ties.keep_together && !is_one_record;
                let fits = kept_bytes[0] - at_cut[0] <= self.reach.bytes
                    || Some(kept_bytes[1] - at_cut[1]) <= self.reach.file_bytes;
                if !(goes_on && fits && key.starts_with(&self.group)) {
                    return false;
                }
            }
        }
        key.clone_into(&mut self.key);
        self.kept_bytes = kept_bytes;
        true
    }
}

impl fmt::Display for Ties {
    /// What a sort does, as in "it keeps every record".
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.unique {
            true => "keeps the first record of each key",
            false => "keeps every record",
        })?;
        match self.keep_together {
            true => f.write_str(" and ends files only between keys"),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn division(files: &[(u64, u64)]) -> Option<usize> {
        let edges = |&(continued, begun)| Edges { continued, begun };
        Edges::needless_division(files.iter().map(edges), 10)
    }

    #[test]
    fn only_a_group_that_would_fit_a_file_is_divided_needlessly() {
        assert_eq!(division(&[(0, 5), (0, 0), (0, 20), (0, 1)]), None);
        assert_eq!(
            division(&[(0, 1), (0, 4), (0, 0), (3, 0), (3, 50)]),
            Some(1)
        );
        assert_eq!(division(&[(0, 1), (0, 4), (0, 0), (3, 0), (4, 1)]), None);
        assert_eq!(division(&[(0, 20), (1, 9), (1, 0)]), Some(1));
    }
}
