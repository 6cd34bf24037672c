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

/// The cut at which a cell is planned to end, and the cut after that. The end of a merge has no
/// point.
#[derive(Clone, Copy, Debug)]
pub struct Ending {
    /// Where it is planned to end.
    pub cut: Option<Point>,
    /// Where it must have ended. Only [`Ties::keep_together`] needs to know.
    pub limit: Option<Point>,
}

impl Ties {
    /// Whether equal keys are treated as any others.
    pub fn are_ignored(&self) -> bool {
        *self == Self::default()
    }

    /// Gives `take` the records up to the end of a cell.
    ///
    /// The workers on both sides of a cut must agree on that end, and the later one sees nothing
    /// before the cut. So unless ties are ignored, a cell also has the first record after its cut,
    /// which tells the later worker what key came last. To keep a group together, it then goes on
    /// for as long as the `first_column` of that key does, but not past the next cut.
    pub fn take_cell<S, B, E>(
        self,
        layout: &Layout,
        merger: &mut Merger<S, B>,
        ending: Ending,
        first_column: impl Fn(&[u8]) -> &[u8],
        mut take: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E>
    where
        S: Iterator<Item = Result<Block<B>, E>>,
        B: AsRef<[u8]>,
    {
        merger.take_while(ending.cut, |record| take(record).map(|()| true))?;
        if self.are_ignored() {
            return Ok(());
        }
        let mut group: Option<Vec<u8>> = None;
        merger.take_while(ending.limit, |record| {
            let key = layout.key(record);
            match &group {
                None => group = Some(first_column(key).to_vec()),
                Some(group) if self.keep_together && key.starts_with(group) => {}
                Some(_) => return Ok(false),
            }
            take(record).map(|()| true)
        })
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
