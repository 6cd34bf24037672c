//! The options in a table's property, and how they follow its columns.

use iceberg::spec::{PrimitiveType, TableMetadata, TableMetadataBuilder};
use serde::{Deserialize, Serialize};
use skysort_core::table::is_same_name;
use skysort_engine::Result;
use skysort_engine::spec::{ColumnType, GivenType, JobSpec, Order, Transform};

use super::former::{Ids, present_name};
use super::{has, id_of, outwards};
use crate::layout::{column, keys_of};
use crate::unfit;

const PROPERTY: &str = "skysort.feed";
const VERSION: u32 = 2;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    version: u32,
    /// All but the conditions.
    pub options: JobSpec,
    /// What each `--where` has asked of the rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conditions: Vec<String>,
    /// The columns that were dropped, and that are to be added once they have a value.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept: Vec<String>,
    /// The field ids of the columns that the options name, and of those around them.
    ids: Ids,
    /// The id of the table's sort order, or 0. The keys lapse once it has another, unless they tell duplicates.
    pub order_id: i64,
}

impl Stored {
    pub fn new(options: JobSpec) -> Self {
        Self {
            version: VERSION,
            options,
            ..Self::default()
        }
    }

    pub fn is_in(table: &TableMetadata) -> bool {
        table.properties().contains_key(PROPERTY)
    }

    pub fn of(table: &TableMetadata) -> Result<Option<Self>> {
        let read = |text: &String| match serde_json::from_str::<Self>(text) {
            Ok(stored) if stored.version == 1 => Ok(stored.upgraded(table)),
            Ok(stored) if stored.version == VERSION => Ok(stored),
            _ => Err(unfit(format!(
                "its property {PROPERTY} is damaged, or from a later release. To replace it, give every option, \
                 with --no-inherit --remember"
            ))),
        };
        table.properties().get(PROPERTY).map(read).transpose()
    }

    /// Version 1 has one condition among its options, and only its sort order has the ids of its keys.
    fn upgraded(mut self, table: &TableMetadata) -> Self {
        self.conditions
            .extend(self.options.transform.condition.take());
        let order = table.sort_order_by_id(self.order_id);
        for field in order.iter().flat_map(|it| &it.fields) {
            for key in &self.options.order.by {
                let mut named = table.schemas_iter().filter_map(|it| column(it, &key.name));
                if named.any(|it| it.id == field.source_id) {
                    self.ids.insert(key.name.clone(), field.source_id);
                }
            }
        }
        Self {
            version: VERSION,
            ..self
        }
    }

    /// Stores it in the `next` version of `table`.
    pub fn add_to(
        &self,
        next: TableMetadataBuilder,
        table: &TableMetadata,
    ) -> Result<TableMetadataBuilder> {
        let text = serde_json::to_string(self).map_err(unfit)?;
        if table.properties().get(PROPERTY) == Some(&text) {
            return Ok(next);
        }
        (next.set_properties([(PROPERTY.to_owned(), text)].into())).map_err(unfit)
    }

    /// Notes the ids that it lacks and that `table` has by now.
    pub fn with_ids(mut self, table: &TableMetadata) -> Self {
        let (order, transform) = (&self.options.order, &self.options.transform);
        let names = (order.by.iter().map(|it| &it.name))
            .chain(transform.types.iter().map(|it| &it.name))
            .chain(&order.unique_by)
            .chain(&transform.select)
            .chain(&transform.drop);
        for (name, _) in names.flat_map(|it| outwards(it)) {
            if let Some(id) = id_of(table, name) {
                self.ids.entry(name.to_owned()).or_insert(id);
            }
        }
        if self.order_id == 0 {
            self.order_id = table.default_sort_order_id();
        }
        self
    }

    /// The options as they apply to the columns that `table` has now, in their present names and types.
    pub fn following(mut self, table: &TableMetadata) -> Self {
        let ids = &self.ids;
        let present = |name: &String| {
            let renamed = present_name(table, ids, name);
            (renamed.filter(|it| !is_same_name(it, name))).unwrap_or(name.clone())
        };
        // The column has been dropped, or has another type under a new id.
        let is_gone = |name: &String| {
            ids.get(name)
                .is_some_and(|&id| table.current_schema().field_by_id(id).is_none())
        };
        let Transform {
            types,
            select,
            drop,
            ..
        } = &mut self.options.transform;
        *types = Vec::from_iter(
            types
                .iter()
                .filter(|it| !is_gone(&it.name))
                .filter_map(|it| {
                    let name = present(&it.name);
                    let column_type = present_type(table, &name, it.column_type)?;
                    Some(GivenType { name, column_type })
                }),
        );
        // These choose among the input's columns, which may have the old name or the new one.
        for names in [select, drop] {
            let mut renamed = Vec::from_iter(names.iter().map(present));
            renamed.retain(|it| !has(names, it));
            names.extend(renamed);
        }
        let Order {
            by,
            ties,
            unique_by,
            ..
        } = &mut self.options.order;
        for key in by.iter_mut() {
            key.key_type.take_if(|_| is_gone(&key.name));
            key.name = present(&key.name);
        }
        *unique_by = unique_by.iter().map(present).collect();
        if ![0, table.default_sort_order_id()].contains(&self.order_id)
            && !ties.unique
            && unique_by.is_empty()
            && keys_of(table).is_ok()
        {
            by.clear();
        }
        self
    }
}

/// The `--type` that the column `name` of `table` needs now, if any, where it was `given` one before.
fn present_type(table: &TableMetadata, name: &str, given: ColumnType) -> Option<ColumnType> {
    let Some(field) = column(table.current_schema(), name) else {
        return Some(given);
    };
    match (given, field.field_type.as_primitive_type()) {
        // The table itself knows which of its strings are JSON, and such a type would bar them as keys.
        (ColumnType::Json, _) => None,
        // Iceberg promotes a decimal under its old id.
        (ColumnType::Decimal { .. }, Some(&PrimitiveType::Decimal { precision, scale })) => {
            Some(ColumnType::Decimal {
                precision: precision.try_into().ok()?,
                scale: scale.try_into().ok()?,
            })
        }
        _ => Some(given),
    }
}
