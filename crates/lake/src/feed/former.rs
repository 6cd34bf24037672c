//! The columns that a table has had, or has been fed without, by the names that they would have today.

use std::collections::BTreeMap;

use iceberg::spec::TableMetadata;
use skysort_core::input::taken::List;

use super::outwards;

/// Columns and fields by their full names, as of one moment.
pub type Ids = BTreeMap<String, i32>;

/// What the column that was `name` among the `ids` is called in `table`, if it or a column around it is still there.
pub fn present_name(table: &TableMetadata, ids: &Ids, name: &str) -> Option<String> {
    outwards(name).find_map(|(outer, rest)| {
        let present = table.current_schema().name_by_field_id(*ids.get(outer)?)?;
        Some(format!("{present}{rest}"))
    })
}

/// Every column that `table` has or has had, for its `list` of taken files to keep: other engines remove old schemas.
pub fn columns(table: &TableMetadata, list: &List) -> BTreeMap<i32, String> {
    let mut all = BTreeMap::new();
    for ids in moments(table, list) {
        let present = |name: &String| present_name(table, &ids, name).unwrap_or(name.clone());
        all.extend(ids.iter().map(|(name, &id)| (id, present(name))));
    }
    all
}

/// The names, then and now, of the columns that `table` has dropped or been fed without.
pub fn dropped(table: &TableMetadata, list: &List) -> impl Iterator<Item = String> {
    moments(table, list).flat_map(|ids| {
        let gone = (ids.iter()).filter(|it| table.current_schema().field_by_id(*it.1).is_none());
        let names = gone.map(|it| it.0).chain(&list.dropped);
        let both = names.flat_map(|it| [Some(it.clone()), present_name(table, &ids, it)]);
        Vec::from_iter(both.flatten())
    })
}

/// The columns that the `list` has noted, and then those of each schema of `table`, oldest first.
fn moments(table: &TableMetadata, list: &List) -> impl Iterator<Item = Ids> {
    fn ids<'a>(names: impl IntoIterator<Item = (&'a i32, &'a String)>) -> Ids {
        Ids::from_iter(names.into_iter().map(|(&id, name)| (name.clone(), id)))
    }
    let mut schemas = Vec::from_iter(table.schemas_iter());
    schemas.sort_by_key(|it| it.schema_id());
    let schemas = schemas.into_iter().map(|it| ids(it.field_id_to_name_map()));
    [ids(&list.columns)].into_iter().chain(schemas)
}
