//! How a job's records are read from its input and written to its result.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};

use crate::facts::Census;
use crate::formats::legacy::table::Notes;
use crate::names::{JobId, PART, Series};
use crate::records::{Fixed, Layout, RowEstimate};

use crate::table::{Compression, Source, Table};

/// How a job's records are read and written. The survey settles it once, and the job's record, each
/// task and the manifest carry it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Form {
    /// The records are the input's own bytes, and have one size.
    Fixed {
        /// That size, and where the key is.
        fixed: Fixed,
        /// How the result's files are compressed.
        compression: Compression,
    },
    /// The records are rows, which the first pass decodes and the last encodes.
    Rows {
        /// What they are likely to be.
        rows: RowEstimate,
        /// How they are decoded, ordered and encoded.
        table: Box<Table>,
    },
}

impl Form {
    /// Records of `fixed`, whose result is not compressed.
    pub fn plain(fixed: Fixed) -> Self {
        let compression = Compression::None;
        Self::Fixed { fixed, compression }
    }

    /// The rows of `table`.
    pub fn rows(rows: RowEstimate, table: Table) -> Self {
        let table = Box::new(table);
        Self::Rows { rows, table }
    }

    /// What the passes hold between decoding and encoding.
    pub fn layout(&self) -> Layout {
        match *self {
            Self::Fixed { fixed, .. } => Layout::Fixed(fixed),
            Self::Rows { rows, .. } => rows.into(),
        }
    }

    /// The table, if the records are rows.
    pub fn table(&self) -> Option<&Table> {
        match self {
            Self::Fixed { .. } => None,
            Self::Rows { table, .. } => Some(table),
        }
    }

    /// [`table`](Self::table), to change.
    pub fn table_mut(&mut self) -> Option<&mut Table> {
        match self {
            Self::Fixed { .. } => None,
            Self::Rows { table, .. } => Some(table),
        }
    }

    /// As much of a record's `key` as tells whether it is a duplicate.
    #[inline]
    pub fn identity<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        self.table().map_or(key, |table| table.identity(key))
    }

    /// A record's `key` up to the end of the first column to sort by.
    #[inline]
    pub fn first_column<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        (self.table()).map_or(key, |table| table.leading(table.partitions.len() + 1, key))
    }

    /// How a result of fixed-width records is compressed. A table has a compression of its own.
    pub fn compression(&self) -> Compression {
        match *self {
            Self::Fixed { compression, .. } => compression,
            Self::Rows { .. } => Compression::None,
        }
    }

    /// Whether the result's files are fixed-width records, end to end.
    pub fn is_plain(&self) -> bool {
        matches!(self, Self::Fixed { compression, .. } if compression.is_none())
    }

    /// The same, but with bad rows set aside if that `is_wanted`. A job may begin to do so at any time, since
    /// the splits that it has stored had none.
    #[must_use]
    pub fn setting_aside(&self, is_wanted: bool) -> Self {
        let mut form = self.clone();
        if let Some(table) = form.table_mut() {
            table.edits.sets_aside |= is_wanted;
        }
        form
    }

    /// The same, but no key is a guess if its `census` doubts that it is text. A job goes on from there only once
    /// the user says so.
    #[must_use]
    pub fn with_told_keys(mut self, census: &[Census]) -> Self {
        if let Some(table) = self.table_mut() {
            for (key, census) in table.keys.clone().iter().zip(census) {
                if census.doubt().is_some() {
                    table.set_source(&key.name, Source::Order);
                }
            }
        }
        self
    }

    /// The form in which the result is read back.
    #[must_use]
    pub fn of_result(&self) -> Self {
        match self {
            Self::Fixed { .. } => self.clone(),
            Self::Rows { rows, table } => Self::rows(*rows, table.of_result()),
        }
    }

    /// The table, if its result is divided into folders.
    pub fn partitioned(&self) -> Option<&Table> {
        self.table().filter(|it| !it.partitions.is_empty())
    }

    /// What the paths of the result's files start with, if `job` makes them, or if any job does.
    pub fn prefix(&self, job: Option<JobId>) -> String {
        match (self.partitioned(), job) {
            (Some(table), _) => table.partitions[0].prefix(),
            (None, Some(job)) => Series::Parts.prefix(job),
            (None, None) => PART.to_owned(),
        }
    }

    /// How the names of the result's files end, with the dot.
    pub fn extension(&self) -> String {
        match self {
            Self::Fixed { compression, .. } => format!(".dat{}", compression.extension()),
            Self::Rows { table, .. } => table.extension(),
        }
    }

    /// How a sort in the `other` form would give another result than one in this.
    pub fn difference(&self, other: &Self) -> Option<String> {
        if let (Some(own), Some(other)) = (self.table(), other.table()) {
            let resumed = self.setting_aside(other.edits.sets_aside);
            let is_same = resumed.table().is_some_and(|it| it.is_same_sort(other));
            return (!is_same).then(|| format!("it sorts {own}, not {other}"));
        }
        let (own_layout, layout) = (self.layout(), other.layout());
        if own_layout != layout {
            return Some(format!("its layout is {own_layout}, not {layout}"));
        }
        let (own, other) = (self.compression(), other.compression());
        (own != other).then(|| format!("its compression is {own}, not {other}"))
    }
}

impl Default for Form {
    fn default() -> Self {
        Self::plain(Fixed::default())
    }
}

/// A form as it is stored. `L` has its layout, and `T` its table.
#[derive(Serialize, Deserialize)]
struct Stored<L, T = Map<String, Value>> {
    #[serde(flatten)]
    layout: L,
    #[serde(default, skip_serializing_if = "Compression::is_none")]
    compression: Compression,
    #[serde(skip_serializing_if = "Option::is_none")]
    table: Option<T>,
    /// A manifest has the table's plan here, so that `table` is only its description.
    #[serde(default, skip_serializing_if = "Map::is_empty")]
    plan: Map<String, Value>,
}

/// A layout in a field of its own.
#[derive(Serialize, Deserialize)]
struct Nested {
    layout: Layout,
}

impl<L> Stored<L> {
    fn into_form<E: serde::de::Error>(self, unwrap: fn(L) -> Layout) -> Result<Form, E> {
        match (unwrap(self.layout), self.table, self.compression) {
            (Layout::Fixed(fixed), None, compression @ (Compression::None | Compression::Zstd)) => {
                Ok(Form::Fixed { fixed, compression })
            }
            (Layout::Rows { rows }, Some(mut fields), Compression::None) => {
                let notes = fields
                    .remove("guesses")
                    .map(Notes::deserialize)
                    .transpose()
                    .map_err(E::custom)?;
                fields.extend(self.plan);
                let table = Table::deserialize(fields).map_err(E::custom)?;
                Ok(Form::rows(
                    rows,
                    table.with(|it| notes.into_iter().for_each(|notes| notes.add_to(it))),
                ))
            }
            (Layout::Fixed(_), None, _) | (Layout::Rows { .. }, Some(_), _) => {
                Err(E::custom("its compression does not fit its format"))
            }
            _ => Err(E::custom("its layout does not fit its table")),
        }
    }
}

impl Serialize for Form {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (layout, compression) = (
            Nested {
                layout: self.layout(),
            },
            self.compression(),
        );
        Stored {
            layout,
            compression,
            table: self.table(),
            plan: Map::new(),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Form {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Stored::deserialize(deserializer)?.into_form(|Nested { layout }| layout)
    }
}

/// A form as a manifest has it, with the layout's fields beside the others.
pub(crate) mod flat {
    use std::convert::identity;

    use serde_json::{Map, Value, to_value};

    use super::{Deserialize, Deserializer, Form, Serialize, Serializer, Stored};

    pub fn serialize<S: Serializer>(form: &Form, serializer: S) -> Result<S::Ok, S::Error> {
        let table = form.table().map(|it| &it.description);
        let fields = |value: serde_json::Result<Value>| match value {
            Ok(Value::Object(fields)) => fields,
            _ => Map::new(),
        };
        let (mut plan, described) = (fields(to_value(form.table())), fields(to_value(table)));
        plan.retain(|name, _| !described.contains_key(name));
        Stored {
            layout: form.layout(),
            compression: form.compression(),
            table,
            plan,
        }
        .serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Form, D::Error> {
        Stored::deserialize(deserializer)?.into_form(identity)
    }
}
