//! What the values of a text column have been like, and the Parquet type that holds them all.

use std::collections::BTreeMap;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::errors::Result;
use parquet::schema::types::{Type, TypePtr};
use serde::{Deserialize, Serialize};
use skysort_core::table::{ColumnType, Table, ValueKind};

use super::scalar::Scalar;
use super::signs::{Sign, Signs};
use super::takes_null_words;
use crate::parquet::cast::is_utc;
use crate::parquet::meaning::logical;
use crate::spellings::Spellings;
use crate::types::Type::{Boolean, Double, Text};
use crate::types::fractions::Fractions;
use crate::types::{Types, given};

/// What stands for a list's elements in a path, as in Parquet.
pub(super) const ELEMENT: &str = "list.element";

/// A nested object with more names than this is a map, whose keys are data. DuckDB draws the same
/// line.
pub(super) const MAX_STRUCT_FIELDS: usize = 200;

/// A column with more leaves than this stays JSON.
const MAX_COLUMN_LEAVES: usize = 1_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(in crate::parquet) enum Shape {
    /// Nothing but nulls.
    #[default]
    Null,
    /// The same, in a column that is to have no type, since it joins a table.
    Untyped,
    /// Nothing but a word for null. It is stored as strings that are all null, as any column without values is.
    Word,
    /// Values that all fit these types.
    Scalar(Types),
    /// Fields that all fit these types, and those of them that may yet turn out to be versions.
    Fractions(Types, Fractions),
    /// Those of a key that has a value which was sorted as its double, and not as it is written.
    Rounded(Box<Shape>),
    /// Values of the type that the user gave, which all fit these ways to store it.
    Given(ColumnType, Types),
    List(Box<Shape>),
    Struct(Fields),
}

/// How far a column is from a type of its own. More values never bring it nearer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::parquet) enum Breadth {
    Unknown,
    Narrow,
    Text,
    Json,
}

/// The columns of a table, or the members of an object, in the order in which they first appeared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredFields", into = "StoredFields")]
pub(in crate::parquet) struct Fields(
    pub Vec<(String, Shape)>,
    /// The signs of each whose type only all the rows can settle.
    pub(super) BTreeMap<String, Signs>,
);

/// Manifests up to format 8 have the first form.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredFields {
    Plain(Vec<(String, Shape)>),
    Signed {
        shapes: Vec<(String, Shape)>,
        signs: BTreeMap<String, Signs>,
    },
}

impl From<StoredFields> for Fields {
    fn from(stored: StoredFields) -> Self {
        match stored {
            StoredFields::Plain(shapes) => Self::from_iter(shapes),
            StoredFields::Signed { shapes, signs } => Self(shapes, signs),
        }
    }
}

impl From<Fields> for StoredFields {
    fn from(Fields(shapes, signs): Fields) -> Self {
        match signs.is_empty() {
            true => Self::Plain(shapes),
            false => Self::Signed { shapes, signs },
        }
    }
}

impl FromIterator<(String, Shape)> for Fields {
    fn from_iter<T: IntoIterator<Item = (String, Shape)>>(shapes: T) -> Self {
        Self(Vec::from_iter(shapes), BTreeMap::new())
    }
}

/// The position of `name` among `fields`. Records mostly have their fields in one order, so the
/// search starts at `guess`.
#[inline]
pub(super) fn position<T>(fields: &[(String, T)], name: &[u8], guess: usize) -> Option<usize> {
    let guess = guess.min(fields.len());
    (guess..fields.len())
        .chain(0..guess)
        .find(|&index| fields[index].0.as_bytes() == name)
}

impl Shape {
    /// Values that no one type holds, which stay as they were written.
    pub(super) const JSON: Self = Self::Scalar(Types::NONE);

    /// That of a column of the `given` type, before any value.
    pub fn given(given: ColumnType) -> Self {
        Self::Given(given, given::types(given))
    }

    /// Has times of a given type be stored with a zone just if the `stored` ones are. One without an offset is then in UTC.
    pub fn take_zone(&mut self, stored: &Type) {
        if let (Self::Given(given, types), Some(LogicalType::Timestamp(_))) =
            (self, logical(stored))
            && given.is_instant()
        {
            *types = types.with_zone(is_utc(stored));
        }
    }

    /// How much has been given up so far.
    #[inline]
    pub(super) fn breadth(&self) -> Breadth {
        match self {
            Self::Null => Breadth::Unknown,
            Self::Scalar(Types::TEXT) => Breadth::Text,
            Self::Scalar(Types::NONE) => Breadth::Json,
            _ => Breadth::Narrow,
        }
    }

    /// Whether doubles keep all its values, and keep them apart.
    #[inline]
    pub(super) fn may_be_double(&self) -> bool {
        match self {
            Self::Null => true,
            Self::Scalar(types) | Self::Fractions(types, _) => types.has(Double),
            Self::Rounded(shape) => shape.may_be_double(),
            _ => false,
        }
    }

    /// Whether it has a value that was sorted as its double, and one that doubles do not keep.
    #[inline]
    pub(super) fn is_wrongly_rounded(&self) -> bool {
        matches!(self, Self::Rounded(shape) if !shape.may_be_double())
    }

    /// Notes that one of its values was sorted as its double.
    pub(super) fn round(&mut self) {
        if !matches!(self, Self::Rounded(_)) {
            *self = Self::Rounded(Box::new(std::mem::take(self)));
        }
    }

    /// Takes in a field that is `written` so.
    #[inline]
    pub fn add_field(&mut self, written: &[u8]) {
        match self {
            Self::Rounded(shape) => shape.add_field(written),
            Self::Fractions(types, fractions) => {
                *types = types.fitting_among(written, fractions);
                self.forget_fractions_of_text();
            }
            _ => {
                let mut fractions = Fractions::default();
                self.narrow(|types| types.fitting_among(written, &mut fractions));
                if !fractions.is_empty() {
                    self.add_fractions(fractions);
                }
            }
        }
    }

    /// Adds the `more` fractions of values that its types already fit.
    fn add_fractions(&mut self, more: Fractions) {
        match self {
            Self::Scalar(types) => *self = Self::Fractions(*types, more),
            Self::Fractions(types, fractions) => {
                fractions.merge(more);
                *types = fractions.kept_by(*types);
            }
            _ => {}
        }
        self.forget_fractions_of_text();
    }

    #[inline]
    fn forget_fractions_of_text(&mut self) {
        if matches!(self, Self::Fractions(Types::TEXT, _)) {
            *self = Self::Scalar(Types::TEXT);
        }
    }

    /// Becomes a single value of those `types` that it was so far, of which `narrow` may drop more.
    #[inline]
    pub fn narrow(&mut self, narrow: impl FnOnce(Types) -> Types) {
        match self {
            Self::Scalar(types) | Self::Given(_, types) => *types = narrow(*types),
            Self::Fractions(types, _) => {
                *types = narrow(*types);
                self.forget_fractions_of_text();
            }
            Self::Rounded(shape) => shape.narrow(narrow),
            Self::Null | Self::Untyped | Self::Word => {
                *self = Self::Scalar(narrow(Types::OF_COLUMN))
            }
            Self::List(_) | Self::Struct(_) => *self = Self::JSON,
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        match (&mut *self, other) {
            (_, Self::Null) => {}
            (Self::Null, other) => *self = other,
            (_, Self::Rounded(other)) => {
                self.merge(*other);
                self.round();
            }
            (Self::Rounded(shape), other) => shape.merge(other),
            (_, Self::Fractions(more, fractions)) => {
                self.narrow(|types| types.shared_with(more));
                self.add_fractions(fractions);
            }
            (_, Self::Given(_, more)) => self.narrow(|types| types & more),
            (_, Self::Scalar(more)) => self.narrow(|types| types.shared_with(more)),
            (Self::List(element), Self::List(other)) => element.merge(*other),
            (Self::Struct(fields), Self::Struct(more)) => {
                fields.merge(more);
                if fields.0.len() > MAX_STRUCT_FIELDS {
                    *self = Self::JSON;
                }
            }
            _ => *self = Self::JSON,
        }
    }

    /// Whether it is stored as strings that keep every spelling.
    pub(super) fn is_text(&self) -> bool {
        match self {
            Self::Rounded(shape) => shape.is_text(),
            other => other.breadth() == Breadth::Text,
        }
    }

    fn fractions(&self) -> Fractions {
        match self {
            Self::Rounded(shape) => shape.fractions(),
            Self::Fractions(_, fractions) => fractions.clone(),
            // A column that folders give, or once gave, lists none.
            Self::Scalar(types) => Fractions::fitting(*types),
            _ => Fractions::default(),
        }
    }

    /// Keeps what its types show of its fractions, before they are narrowed to a stored one.
    pub(super) fn keep_fractions(&mut self) {
        let fractions = self.fractions();
        if matches!(self, Self::Scalar(_)) && !fractions.is_empty() {
            self.add_fractions(fractions);
        }
    }

    fn leaf_count(&self) -> usize {
        match self {
            Self::List(element) => element.leaf_count(),
            Self::Struct(fields) => fields.leaf_count().max(1),
            Self::Given(ColumnType::Map(_), _) => 2,
            _ => 1,
        }
    }

    /// Its type, unless it is a struct or a list in the result.
    pub fn scalar(&self) -> Option<Scalar> {
        let json = Scalar::new(Types::NONE, None);
        match *self {
            Self::Null => Some(Scalar::new(Types::TEXT, None)),
            // Any type but text makes nulls of all its values.
            Self::Untyped | Self::Word => Some(Scalar::new(Types::of(&[Boolean]), None)),
            Self::Scalar(types) | Self::Fractions(types, _) => Some(Scalar::new(types, None)),
            Self::Rounded(ref shape) => shape.scalar(),
            Self::Given(given, types) => Some(Scalar::new(types, Some(given))),
            // Parquet has no struct without fields.
            Self::Struct(ref fields) if fields.0.is_empty() => Some(json),
            _ => (self.leaf_count() > MAX_COLUMN_LEAVES).then_some(json),
        }
    }

    /// Whether the result has a value of a given type at this `path` below it, such as `.cart.price`.
    fn has_given(&self, path: &str) -> bool {
        match (self, self.scalar()) {
            (Self::Given(..), _) => path.is_empty(),
            (Self::List(element), None) => {
                let inner = path
                    .strip_prefix('.')
                    .and_then(|it| it.strip_prefix(ELEMENT));
                element.has_given(inner.unwrap_or(path))
            }
            (Self::Struct(fields), None) => {
                (path.strip_prefix('.')).is_some_and(|path| fields.has_given(path))
            }
            _ => false,
        }
    }

    /// Whether it has no value at `path`, which is empty or starts with a dot. JSON that is kept whole may have one.
    fn lacks(&self, path: &str) -> bool {
        match (self, self.scalar()) {
            (Self::Null | Self::Untyped, _) => true,
            (Self::List(element), None) => {
                let inner = path
                    .strip_prefix('.')
                    .and_then(|it| it.strip_prefix(ELEMENT));
                element.lacks(inner.unwrap_or(path))
            }
            (Self::Struct(fields), _) if fields.0.is_empty() => true,
            (Self::Struct(fields), None) => {
                path.strip_prefix('.').is_some_and(|it| fields.lacks(it))
            }
            _ => false,
        }
    }

    /// The Parquet field called `name` that holds it. Anything can be null.
    fn field(&self, name: &str) -> Result<TypePtr> {
        let group = Type::group_type_builder(name).with_repetition(Repetition::OPTIONAL);
        let field = match (self.scalar(), self) {
            (_, Self::Word) => return Self::Null.field(name),
            (_, Self::Untyped) => Type::primitive_type_builder(name, Physical::INT32)
                .with_logical_type(Some(LogicalType::Unknown))
                .build(),
            (None, Self::List(element)) => {
                let list = Type::group_type_builder("list")
                    .with_repetition(Repetition::REPEATED)
                    .with_fields(vec![element.field("element")?]);
                let list = vec![Arc::new(list.build()?)];
                group
                    .with_logical_type(Some(LogicalType::List))
                    .with_fields(list)
                    .build()
            }
            (None, Self::Struct(fields)) => group.with_fields(fields.to_parquet()?).build(),
            (scalar, _) => scalar.expect("the rest are single values").field(name),
        };
        field.map(Arc::new)
    }
}

impl Fields {
    /// Becomes what its own values and then those of `other` have shown.
    pub fn merge(&mut self, other: Self) {
        let mut guess = 0;
        for (name, shape) in other.0 {
            let index = self.find_or_add(&name, guess);
            self.0[index].1.merge(shape);
            guess = index + 1;
        }
        (other.1.iter()).for_each(|(name, signs)| self.add_signs(name, *signs));
    }

    pub(super) fn add_signs(&mut self, name: &str, signs: Signs) {
        if !signs.is_empty() {
            self.1.entry(name.to_owned()).or_default().add(signs);
        }
    }

    /// How each column was spelt, by its name in lower case. Text keeps all its spellings, and may have a plain null.
    pub fn spellings(&self) -> impl Iterator<Item = (String, Spellings)> {
        self.0.iter().map(|(name, shape)| {
            let nulls = match shape.is_text() {
                true => Sign::Empty.into(),
                false => self.1.get(name).copied().unwrap_or_default(),
            };
            let spelt = Spellings::new(&shape.fractions(), nulls.null_spellings());
            (name.to_lowercase(), spelt)
        })
    }

    /// Whether a column of figures has `sign`, so that these files write that for a null.
    pub(super) fn show_null(&self, sign: Sign) -> bool {
        self.0.iter().any(|(name, shape)| {
            let is_typed = shape.scalar().is_some_and(|it| it.stored_as != Text);
            (self.1.get(name)).is_some_and(|it| {
                it.has(sign) && (is_typed || it.kind() == Some(ValueKind::Boolean))
            })
        })
    }

    /// Makes nulls of each column of `table` that has nothing but one word for null, other than `NA`.
    pub fn take_lone_words(&mut self, table: &Table) {
        for (name, shape) in &mut self.0 {
            let signs = self.1.get(name).copied().unwrap_or_default();
            let is_null = signs.are_one_null() && !signs.has(Sign::NA);
            if matches!(shape, Shape::Scalar(it) if it.are_null_words())
                && (is_null || takes_null_words(table, name))
            {
                *shape = Shape::Word;
            }
        }
    }

    /// Whether the one called `name` has nothing but nulls and words for them.
    pub fn has_only_nulls(&self, name: &str) -> bool {
        position(&self.0, name.as_bytes(), 0).is_some_and(|index| match self.0[index].1 {
            Shape::Scalar(types) => types.are_null_words(),
            ref shape => matches!(shape, Shape::Null | Shape::Word),
        })
    }

    /// Whether the result has a value of a given type at this `path`, such as `cart.price`.
    pub(super) fn has_given(&self, path: &str) -> bool {
        let is_inside = |(name, shape): &(String, Shape)| {
            (path.strip_prefix(name.as_str())).is_some_and(|rest| shape.has_given(rest))
        };
        self.0.iter().any(is_inside)
    }

    /// Whether no record has a value at `path`, which has dots.
    pub(super) fn lacks(&self, path: &str) -> bool {
        self.0.iter().all(|(name, shape)| {
            let rest = path.strip_prefix(name.as_str());
            (rest.filter(|it| it.is_empty() || it.starts_with('.')))
                .is_none_or(|it| shape.lacks(it))
        })
    }

    /// The shape at `path`, if there is one.
    pub(super) fn get_mut(&mut self, path: &[String]) -> Option<&mut Shape> {
        let (name, rest) = path.split_first()?;
        let index = position(&self.0, name.as_bytes(), 0)?;
        match &mut self.0[index].1 {
            shape if rest.is_empty() => Some(shape),
            Shape::Struct(fields) => fields.get_mut(rest),
            _ => None,
        }
    }

    /// The shape at `path`, which is added if it is not there, unless the result keeps an object around it as
    /// JSON.
    pub(super) fn reach(&mut self, path: &[String]) -> Option<&mut Shape> {
        let (name, rest) = path.split_first()?;
        let index = self.find_or_add(name, 0);
        let shape = &mut self.0[index].1;
        if rest.is_empty() {
            return Some(shape);
        }
        if *shape == Shape::Null {
            *shape = Shape::Struct(Self::default());
        }
        match shape {
            Shape::Struct(fields) if fields.leaf_count() <= MAX_COLUMN_LEAVES => fields.reach(rest),
            _ => None,
        }
    }

    pub(super) fn find_or_add(&mut self, name: &str, guess: usize) -> usize {
        position(&self.0, name.as_bytes(), guess).unwrap_or_else(|| {
            self.0.push((name.to_owned(), Shape::Null));
            self.0.len() - 1
        })
    }

    pub(super) fn leaf_count(&self) -> usize {
        self.0.iter().map(|(_, shape)| shape.leaf_count()).sum()
    }

    pub(super) fn to_parquet(&self) -> Result<Vec<TypePtr>> {
        self.0
            .iter()
            .map(|(name, shape)| shape.field(name))
            .collect()
    }
}
