//! The order of the values of ordered categories.
//!
//! Arrow's note says only that a category has an order. Readers take that from each dictionary page.
//! So a result has it only if all the input's row groups have one dictionary, which it repeats.

use std::collections::BTreeMap;

use arrow_schema::Fields;
use parquet::file::metadata::KeyValue;

use super::Vote;

const KEY: &str = "skysort.categories";

/// The values of each top-level column that is an ordered category. Rows that are all null may have none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::parquet) struct Orders(pub BTreeMap<String, Vec<String>>);

impl Orders {
    /// The longest order that is kept, in values and in their bytes. Each file with another one has a
    /// profile of its own.
    pub const MAX_VALUES: usize = 1_000;
    pub const MAX_BYTES: usize = 16 << 10;

    /// Those among the `notes` of a schema.
    pub fn find(notes: &[KeyValue]) -> Self {
        let text = super::value(notes, KEY).unwrap_or_default();
        Self(serde_json::from_str(text).unwrap_or_default())
    }

    pub fn pair(&self) -> Option<KeyValue> {
        let text = || serde_json::json!(self.0).to_string();
        (!self.0.is_empty()).then(|| KeyValue::new(KEY.to_owned(), text()))
    }
}

/// What some files say of each column's order, which is nothing if it has none.
#[derive(Default)]
pub(super) struct Versions(BTreeMap<String, Vote<Option<Vec<String>>>>);

impl Versions {
    pub fn add(&mut self, fields: &Fields, mut orders: Orders) {
        for field in fields.iter().filter(|it| !it.data_type().is_null()) {
            let order = orders.0.remove(field.name());
            if !order.as_ref().is_some_and(Vec::is_empty) {
                self.0.entry(field.name().clone()).or_default().add(order);
            }
        }
    }

    pub fn common(&self) -> Orders {
        let agreed = (self.0.iter())
            .filter_map(|(name, vote)| Some((name.clone(), vote.agreed()?.clone()?)));
        Orders(agreed.collect())
    }
}
