//! Columns of text whose names differ only in case, such as `url` and `URL`.
//!
//! A result has the second under a number, as `URL_3`. Names match in any case, so a later `URL` would join `url`.

use std::collections::{BTreeMap, HashSet};

use parquet::schema::types::TypePtr;

use super::fault::{Fault, Result};

/// How some files spell the names of their columns.
#[derive(Clone, Default)]
pub(super) struct Spellings {
    all: HashSet<String>,
    /// The names that one of them has only with a number, and with which.
    numbered: BTreeMap<String, String>,
}

impl Spellings {
    /// Adds the `columns` of one more. Fails if a column would now join its twin.
    pub fn add(&mut self, columns: &[TypePtr]) -> Result<()> {
        let own = HashSet::<_>::from_iter(columns.iter().map(|it| it.name().to_owned()));
        let folded = HashSet::<_>::from_iter(own.iter().map(|it| it.to_lowercase()));
        for name in columns.iter().map(|it| it.name()) {
            if let Some((stem, number)) = name.trim_end_matches('_').rsplit_once('_')
                && number.parse().is_ok_and(|it: usize| it <= columns.len())
                && !own.contains(stem)
                && folded.contains(&stem.to_lowercase())
            {
                self.numbered.insert(stem.to_owned(), name.to_owned());
            }
        }
        self.all.extend(own);
        match self.numbered.iter().find(|it| self.all.contains(it.0)) {
            Some((name, numbered)) => Err(Fault::Refused(format!(
                "some rows have `{name}`, and others have it as `{numbered}`, beside a column that differs \
                 from it only in case. Rename it in the input, or sort all the text together"
            ))),
            None => Ok(()),
        }
    }
}
