//! Telling the user how the files of an input differ from its result.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow_schema::{Field, Fields};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::{Column, Table, is_same_name};

use super::fault::Result;
use super::layouts::Layouts;
use super::notes::{Path, fields_of_root, inside};
use super::schema::Schema;
use super::union::Pairing;

/// The ways in which files differ from the result in one column, each as a sentence.
#[derive(Clone, Default)]
pub(super) struct Drift(pub BTreeSet<String>);

impl Drift {
    /// That of each column of the `result` of `table`, whose input has these `layouts`.
    pub fn new(table: &Table, layouts: &Layouts, result: &Schema) -> Result<Vec<Self>> {
        let mut all = vec![Self::default(); result.columns().len()];
        for (drift, column) in all.iter_mut().zip(result.columns()) {
            if table
                .schema
                .sparse_columns
                .iter()
                .any(|it| it == column.name())
            {
                drift.note_missing(&Path::default().member(column.name()));
            }
        }
        if layouts.schemas.len() < 2 {
            return Ok(all);
        }
        let wide = fields(result.columns())?;
        let path = |place: usize| Path::default().member(wide[place].name());
        let by_name = HashMap::<_, _>::from_iter(wide.iter().map(|it| it.name().as_str()).zip(0..));
        let place_of = |column: &TypePtr| {
            let respelt =
                || Pairing::ByName.partner(0, std::slice::from_ref(column), result.columns());
            by_name.get(column.name()).copied().or_else(respelt)
        };
        let places = Vec::from_iter(layouts.columns.iter().map(place_of));
        for (own, &place) in fields(&layouts.columns)?.iter().zip(&places) {
            if let Some(place) = place {
                all[place].compare(own, &wide[place], &path(place));
            }
        }
        let mut counts = vec![0; all.len()];
        for place in layouts
            .schemas
            .values()
            .flatten()
            .filter_map(|&it| places[it as usize])
        {
            counts[place] += 1;
        }
        for place in (0..all.len()).filter(|&place| counts[place] < layouts.schemas.len()) {
            all[place].note_missing(&path(place));
        }
        Ok(all)
    }

    fn note_missing(&mut self, path: &Path) {
        self.0.insert(Column::missing(path));
    }

    fn compare(&mut self, own: &Field, wide: &Field, path: &Path) {
        let (own, wide) = (own.data_type(), wide.data_type());
        let is_same_nesting =
            wide.is_nested() && std::mem::discriminant(own) == std::mem::discriminant(wide);
        if is_same_nesting {
            let inner = inside(path, own);
            for (path, wide) in inside(path, wide) {
                let exact = inner.iter().find(|it| it.0 == path);
                let respelt = || {
                    inner
                        .iter()
                        .find(|it| is_same_name(it.1.name(), wide.name()))
                };
                match exact.or_else(respelt) {
                    Some((_, own)) => self.compare(own, wide, &path),
                    None => self.note_missing(&path),
                }
            }
        } else if own != wide {
            self.0
                .insert(format!("`{path}` was widened from {own} to {wide}"));
        }
    }
}

fn fields(columns: &[TypePtr]) -> Result<Fields> {
    let root = Type::group_type_builder("schema").with_fields(columns.to_vec());
    fields_of_root(&Arc::new(root.build()?))
}
