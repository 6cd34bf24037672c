//! How the leaves of a file become a row: those that are its keys, are compared, or are kept.

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::file::statistics::Statistics;
use skysort_core::table::{Key, KeyType, Table};

use crate::parquet::by_id::renamed;
use crate::parquet::datum::{Entry, Leaf};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::hints::Hints;
use crate::parquet::keys::{KeyColumn, natural_type};
use crate::parquet::meaning::{Meaning, logical};
use crate::parquet::notes;
use crate::parquet::projection::project;
use crate::parquet::schema::{Schema, physical, repetition};
use crate::transform::{Cell, Condition, Kind, Projection};
use crate::types::value::is_null_word;

/// What follows from a file's schema.
pub(super) struct Layout {
    /// The file's columns, and then those of its folders.
    pub own: Schema,
    /// Those that are kept.
    pub kept: Schema,
    /// The leaf of `own` that each leaf of `kept` is.
    pub sources: Vec<usize>,
    pub keys: Vec<KeyColumn>,
    /// One for each of the condition's columns.
    pub compared: Vec<Compared>,
}

/// A column of the condition, and where one file has it.
pub(super) struct Compared {
    pub column: KeyColumn,
    leaf: Leaf,
    /// The least definition level at which it is not null.
    defined: u8,
    kind: Kind,
    is_uuid: bool,
    /// Whether other files have numbers or timestamps in it, among which some words are null.
    is_of_figures: bool,
}

impl Layout {
    pub fn new(table: &Table, own: Schema) -> Result<Self> {
        let own = renamed(own, table.target.as_deref())?;
        let (projection, mut sources) = (Projection::of(table), Vec::new());
        let columns = project(own.columns(), 0, &projection, &mut sources)?;
        let kept = if projection.is_whole() && columns.len() == own.columns().len() {
            own.clone()
        } else if columns.is_empty() {
            return Err(Fault::Refused(
                "it has none of the columns that are kept. Leave it out of the input".to_owned(),
            ));
        } else {
            let bare = Schema::new(columns, Vec::new())?;
            Schema {
                notes: notes::with_columns(&own, &bare)?,
                ..bare
            }
        };
        let mut condition = Condition::of(table).map_err(Fault::Refused)?;
        let names = condition.iter_mut().flat_map(Condition::columns);
        Ok(Self {
            keys: KeyColumn::all(table, &own),
            compared: names
                .map(|(name, _)| Compared::new(table, name, &own))
                .collect(),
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
        let sources = self.sources.iter().enumerate();
        Hints(
            sources
                .filter_map(|(leaf, source)| Some((leaf, *own.0.get(source)?)))
                .collect(),
        )
    }
}

impl Compared {
    fn new(table: &Table, name: &String, schema: &Schema) -> Self {
        let path = table.path(name);
        let found = schema.find(path);
        let field = found.as_ref().map(|it| it.field);
        let single = field.filter(|it| repetition(it) != Repetition::REPEATED);
        let key_type = single.and_then(|it| natural_type(Meaning::of(it)));
        let key = Key {
            name: name.to_owned(),
            key_type: key_type.unwrap_or(KeyType::Text),
            descending: false,
        };
        Self {
            column: KeyColumn::compared(table, &key, schema),
            leaf: (found.as_ref()).map_or(Leaf::TOP_LEVEL, |it| {
                Leaf::of(&schema.descriptor.column(it.leaf))
            }),
            defined: found.map_or(1, |it| it.defined),
            kind: match key_type {
                None => Kind::Unordered,
                _ if single.and_then(physical) == Some(Physical::BOOLEAN) => Kind::Boolean,
                Some(KeyType::Text) => Kind::Text,
                Some(KeyType::Number) => Kind::Number,
                Some(KeyType::Timestamp) => Kind::Instant,
            },
            is_uuid: single.and_then(logical) == Some(LogicalType::Uuid),
            is_of_figures: table.guesses.compared_figures.contains(name)
                && !table.guesses.compared_text.contains(name),
        }
    }

    /// Sets the `bounds` of its values in so many `rows`, if their `statistics` tell them. Those of floats leave
    /// out NaN, which is the greatest.
    pub fn bound(&self, statistics: &Statistics, rows: u64, bounds: &mut [Cell; 2]) -> Option<()> {
        (self.kind != Kind::Unordered && self.leaf.depth == 0).then_some(())?;
        if statistics.null_count_opt() == Some(rows) {
            bounds.iter_mut().for_each(|it| it.set(Kind::Null, &[]));
            return Some(());
        }
        let stored = [statistics.min_bytes_opt()?, statistics.max_bytes_opt()?];
        stored
            .into_iter()
            .zip(bounds)
            .try_for_each(|(bytes, cell)| {
                let mut datum = Vec::new();
                match statistics {
                    _ if statistics.is_min_max_deprecated() => return None,
                    Statistics::Int32(_) | Statistics::Int64(_) => {
                        let bits = bytes.iter().rfold(0, |bits, &it| bits << 8 | u64::from(it));
                        self.leaf.put_number(bits, &mut datum);
                    }
                    Statistics::ByteArray(_) if self.kind == Kind::Text => {
                        self.leaf.put_bytes(bytes, &mut datum)
                    }
                    _ => return None,
                }
                self.fill(&datum, cell).ok()
            })
    }

    /// Gives `cell` the value of the `datum` that these bytes start with.
    #[inline]
    pub fn fill(&self, datum: &[u8], cell: &mut Cell) -> Result<()> {
        match (self.leaf.take_entry(&mut { datum }), self.kind) {
            (Entry::Null(level), _) if level < self.defined => cell.set(Kind::Null, &[]),
            (Entry::Null(_), _) | (_, Kind::Unordered) => cell.set(Kind::Unordered, &[]),
            (Entry::Value([]), Kind::Boolean) => cell.set(Kind::Boolean, b"false"),
            (Entry::Value(_), Kind::Boolean) => cell.set(Kind::Boolean, b"true"),
            (Entry::Value(bytes), Kind::Text) if self.is_uuid => {
                cell.set(Kind::Text, uuid(bytes).as_bytes())
            }
            (Entry::Value(word), Kind::Text) if self.is_of_figures && is_null_word(word) => {
                cell.set(Kind::Null, &[])
            }
            (Entry::Value(text), Kind::Text) => cell.set(Kind::Text, text),
            (Entry::Value(_), kind) => self.column.encode(datum, cell.set_key(kind))?,
        }
        Ok(())
    }
}

/// The UUID with these `bytes`, as it is usually written.
fn uuid(bytes: &[u8]) -> String {
    let group = |range| hex::encode(bytes.get(range).unwrap_or_default());
    [0..4, 4..6, 6..8, 8..10, 10..16].map(group).join("-")
}
