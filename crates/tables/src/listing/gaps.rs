//! Filling from a folder above INPUT a column that only some of the files have.
//!
//! Such a folder usually gives no column, and the result remembers it for a later merge. But once the result has the column,
//! its nulls would win over that folder.

use serde_json::{Map, Value};
use skysort_core::table::{Table, is_same_name};

use super::{Listing, job_of};
use crate::text::Head;
use crate::{Naming, OwnValues, Sample, parquet};

impl Listing {
    /// It with the folders above INPUT whose columns some of the `samples` of `table` have and others lack, if there are any.
    pub(crate) fn with_gaps_filled(&self, table: &Table, samples: &[Sample]) -> Option<Self> {
        let is_open = |name: &String| self.wants_root(name) && !self.is_period(name);
        let mut names = Vec::from_iter(self.unused_folders().filter(is_open));
        names.retain(|name| {
            let new = (samples.iter().chain(&self.starts)).filter(|it| job_of(&it.name).is_none());
            let found = Vec::from_iter(new.flat_map(|it| self.presence(table, it, name)));
            found.contains(&true) && found.contains(&false)
        });
        (!names.is_empty()).then(|| {
            let mut listing = self.clone();
            listing.folders.add_from_root(&names);
            listing
        })
    }

    /// Whether the file of `sample` has the column `name`, or if it is JSON that is converted, whether each record has.
    fn presence(&self, table: &Table, sample: &Sample, name: &String) -> Vec<bool> {
        let is_it = |own: &String| is_same_name(own, name);
        if sample.is_parquet() {
            let names = parquet::column_names(sample);
            return Vec::from_iter((!names.is_empty()).then(|| names.iter().any(is_it)));
        }
        let dialect = table.input_dialect.as_deref().or(table.dialect.as_ref());
        match Naming::of_request(&self.request).look(sample, std::slice::from_ref(name)) {
            Some(OwnValues::None) => vec![false],
            Some(OwnValues::InColumn) => vec![dialect.is_some_and(|it| it.names.iter().any(is_it))],
            Some(OwnValues::InRecords) if self.request.to_parquet => {
                let head = Head::new(sample, &sample.name, &self.request);
                (head
                    .iter()
                    .flat_map(|it| it.text().split(|&byte| byte == b'\n')))
                .filter_map(|line| serde_json::from_slice::<Map<String, Value>>(line).ok())
                .map(|record| record.keys().any(is_it))
                .collect()
            }
            _ => Vec::new(),
        }
    }
}
