//! How the leaves of a file become a row: those that are its keys, are compared, or are kept.

use skysort_core::table::Table;

use super::calendar::{LegacyPartition, check_condition};
use super::compared::{Compared, check_uuids};
use super::narrowing::Narrowed;
use super::retyping::Retyped;
use crate::parquet::by_id::{as_dropped, is_read_by_id, renamed};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::hints::Hints;
use crate::parquet::keys::KeyColumn;
use crate::parquet::projection::project;
use crate::parquet::schema::{Schema, leaf_count};
use crate::transform::names::{Namesake, Rival};
use crate::transform::{Condition, Projection};

/// What follows from a file's schema.
pub(super) struct Layout {
    /// The file's columns, and then those of its folders.
    pub stored: Schema,
    pub retyped: Vec<Retyped>,
    /// The same columns, in the types that they were given.
    pub own: Schema,
    /// Those that are kept.
    pub kept: Schema,
    /// The leaf of `own` that each leaf of `kept` is.
    pub sources: Vec<usize>,
    /// The kept leaves that may not fit the Iceberg table.
    pub narrowed: Vec<Narrowed>,
    pub keys: Vec<KeyColumn>,
    /// One for each of the condition's columns.
    pub compared: Vec<Compared>,
    pub legacy: Vec<LegacyPartition>,
}

impl Layout {
    pub fn new(table: &Table, own: Schema) -> Result<Self> {
        // The checksums of a result that an earlier release wrote cover its older lists.
        let stored = match table.is_result && table.target.iter().all(|it| !it.is_source) {
            true => own,
            false => renamed(own, table.target.as_deref())?,
        };
        let (retyped, own) = Retyped::all(table, &stored)?;
        Rival::check(table, own.columns().iter().map(|it| it.name())).map_err(Fault::Refused)?;
        let (projection, mut sources) = (Projection::of(table), Vec::new());
        let columns = project(own.columns(), 0, &projection, true, &mut sources)?;
        let kept = if projection.is_whole() && columns.len() == own.columns().len() {
            own.clone()
        } else if let ([], [first, ..]) = (&columns[..], own.columns())
            && table.target.iter().any(|it| it.is_source)
        {
            // Its rows are the table's all the same, and a row needs a column until it is written.
            sources.extend(0..leaf_count(first));
            own.with_columns(vec![as_dropped(first)?])?
        } else if columns.is_empty() {
            return Err(Fault::Refused(
                "it has none of the columns that are kept. Leave it out of the input".to_owned(),
            ));
        } else {
            own.with_columns(columns)?
        };
        let condition = Condition::of(table).map_err(Fault::Refused)?;
        condition
            .iter()
            .try_for_each(|it| check_condition(table, &own, it))?;
        condition
            .iter()
            .try_for_each(|it| check_uuids(table, &own, it))?;
        let compared = Vec::from_iter(
            condition
                .iter()
                .flat_map(|it| it.usages().map(|it| it.0.clone())),
        );
        for namesake in Namesake::all(table, &compared)
            .iter()
            .filter(|_| !is_read_by_id(table))
        {
            (namesake.check(|path| own.find(path).is_some())).map_err(Fault::Refused)?;
        }
        let usages = condition.iter().flat_map(Condition::usages);
        Ok(Self {
            narrowed: Narrowed::all(table, &own, &sources)?,
            keys: KeyColumn::all(table, &own),
            legacy: LegacyPartition::all(table, &own),
            compared: usages
                .map(|(name, usage)| Compared::new(table, name, &usage, &own))
                .collect(),
            stored,
            retyped,
            own,
            kept,
            sources,
        })
    }

    /// Whether each leaf of the file must be decoded.
    pub fn needed(&self) -> Vec<bool> {
        let mut needed = vec![false; self.own.descriptor.num_columns()];
        let named = self
            .keys
            .iter()
            .chain(self.compared.iter().map(|it| &it.column));
        for leaf in named
            .filter_map(|it| it.index)
            .chain(self.sources.iter().copied())
        {
            needed[leaf] = true;
        }
        needed
    }

    /// The hints of the leaves that are kept, given those of the file's `own`.
    pub fn hints(&self, own: &Hints) -> Hints {
        own.of_leaves(&self.sources)
    }
}
