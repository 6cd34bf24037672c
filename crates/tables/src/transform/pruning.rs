//! Telling from a file's folders that none of its rows can satisfy `--where`.
//!
//! Only its path decides that. A row that is read and has another value of its own is
//! [bad](Condition::of_file).

use skysort_core::table::{Edits, Format, KeyType, Table, is_same_name};

use super::{Condition, Kind};
use crate::Listing;
use crate::folders::{Values, is_typed};
use crate::parquet::folders::Typed;
use crate::types::value;

/// Only so many folders of a path are looked at, since all their readings are combined.
const MAX_FOLDERS: usize = 5;

/// Finds the files that need not be read.
pub struct Pruner {
    condition: Option<Condition>,
    /// The columns that folders give.
    folders: Vec<String>,
    /// The user's words for null.
    nulls: Vec<String>,
    /// The table whose decoders' reading of a folder is the only one that counts, if not all do, and the
    /// root of its files.
    exact: Option<Box<(Table, String)>>,
    /// The last file's folder, and the answer for it.
    last: Option<(String, bool)>,
}

impl Pruner {
    /// For the files of `table`.
    pub fn new(table: &Table) -> Self {
        Self::by(&table.edits, table.guesses.pruning.clone())
    }

    /// The same, but it also skips the files that are read only for their folders to rule out each row, as
    /// `k=10/` does under `k <= '8'` once `k` has turned out to be a number, and as one in their `root` can.
    pub fn exact(table: &Table, root: &str) -> Self {
        Self {
            exact: Some(Box::new((table.clone(), root.to_owned()))),
            ..Self::new(table)
        }
    }

    /// For those of `listing`.
    pub fn before_sampling(listing: &Listing) -> Self {
        let edits = &listing.request.edits;
        let condition = edits
            .condition
            .as_deref()
            .and_then(|it| Condition::parse(it).ok());
        // A result's folders may spell a time or a number otherwise than its rows do.
        let hides_spelling = |name: &String| {
            condition
                .as_ref()
                .is_some_and(|it| it.has_pattern_for(name))
                && listing.partition_types(name).any(|it| it != KeyType::Text)
        };
        let folders = listing.folders.all.iter().map(|it| it.name.clone());
        Self::by(edits, folders.filter(|it| !hides_spelling(it)).collect())
    }

    /// For the folders of partitions with these `names`, to which the SQL `condition` must keep.
    pub fn of_partitions(condition: &str, names: Vec<String>) -> Result<Self, String> {
        let mut parsed = Condition::parse(condition)?;
        if let Some((other, _)) = parsed
            .columns()
            .find(|it| !names.iter().any(|name| is_same_name(it.0, name)))
        {
            return Err(format!(
                "--where chooses partitions, and `{other}` is none; the table has [{}]",
                names.join(", ")
            ));
        }
        let edits = Edits {
            condition: Some(condition.to_owned()),
            ..Edits::default()
        };
        Ok(Self::by(&edits, names))
    }

    fn by(edits: &Edits, mut folders: Vec<String>) -> Self {
        let mut condition = edits
            .condition
            .as_deref()
            .filter(|_| !folders.is_empty())
            .and_then(|it| Condition::parse(it).ok());
        folders.retain(|name| {
            (condition.iter_mut().flat_map(Condition::columns)).any(|it| is_same_name(it.0, name))
        });
        folders.truncate(MAX_FOLDERS);
        Self {
            condition,
            folders,
            nulls: edits.nulls.clone(),
            exact: None,
            last: None,
        }
    }

    /// The folder columns that it goes by.
    pub(crate) fn into_folders(self) -> Vec<String> {
        self.folders
    }

    /// Whether no row of the file at `path` can be kept.
    pub fn skips(&mut self, path: &str) -> bool {
        let Some(condition) = self.condition.as_mut().filter(|_| !self.folders.is_empty()) else {
            return false;
        };
        let parent = path.rsplit_once('/').unwrap_or_default().0;
        if let Some((_, skips)) = self.last.as_ref().filter(|(last, _)| last == parent) {
            return *skips;
        }
        let mut values = Values::in_path(path).unwrap_or_default();
        if let Some((table, root)) = self.exact.as_deref() {
            values = values.under(root, &table.folders);
        }
        let readings = Vec::from_iter(condition.columns().map(|(name, _)| {
            let all = readings(&values, name, &self.folders, &self.nulls);
            match (all, self.exact.as_deref().zip(values.get(name))) {
                (None, _) => vec![(Kind::Open, String::new())],
                (Some(_), Some(((table, _), text))) => {
                    vec![(kind_in(table, name, text), text.to_owned())]
                }
                (Some(all), None) => all,
            }
        }));
        let skips = !may_hold(condition, &readings);
        self.last = Some((parent.to_owned(), skips));
        skips
    }
}

/// Each value that the column `name` can have from the `values` in a path, whatever the file's format and
/// the column's type, if it is one of these `folders`. The user's words for null are `nulls`.
pub(super) fn readings(
    values: &Values,
    name: &str,
    folders: &[String],
    nulls: &[String],
) -> Option<Vec<(Kind, String)>> {
    (folders.iter().any(|it| is_same_name(it, name)) && values.has(name)).then_some(())?;
    let Some(text) = values.get(name) else {
        return Some(vec![(Kind::Null, String::new())]);
    };
    let mut all = Vec::from(
        [Kind::Text, Kind::Untyped, Kind::of_figure(text.as_bytes())]
            .map(|kind| (kind, text.to_owned())),
    );
    let may_be_null = text.is_empty()
        || text.eq_ignore_ascii_case("null")
        || nulls.iter().any(|it| it == text)
        || value::is_null_word(text.as_bytes());
    all.extend(may_be_null.then(|| (Kind::Null, String::new())));
    all.extend(value::boolean(text.as_bytes()).map(|it| (Kind::Boolean, it.to_string())));
    let unpadded = value::unscaled(text.as_bytes(), 0).map(|it| it.to_string());
    all.extend(
        unpadded
            .filter(|it| it != text)
            .map(|it| (Kind::Untyped, it)),
    );
    Some(all)
}

/// What the decoders of `table` take a folder's `text` for, in the column `name`.
fn kind_in(table: &Table, name: &String, text: &str) -> Kind {
    let column = table.folders.iter().find(|it| is_same_name(&it.name, name));
    let typed = || column.and_then(|it| Typed::new(it).ok());
    let is_empty_null = || match table.format {
        Format::Jsonl => is_typed(&table.types, name) || typed().is_some_and(|it| it.is_integer()),
        Format::Parquet => typed().is_some_and(|it| !it.is_text()),
        Format::Csv | Format::Tsv | Format::Lines => true,
    };
    let is_null = table.edits.is_null(text.as_bytes())
        || column.is_some_and(|it| it.has_null_word) && text.eq_ignore_ascii_case("null")
        || text.is_empty() && is_empty_null();
    let guesses = &table.guesses;
    let is_figure = guesses.compared_figures.contains(name);
    match guesses.compared_text.contains(name) {
        _ if is_null => Kind::Null,
        true if table.format == Format::Parquet => Kind::Text,
        true => Kind::String,
        false if !is_figure && value::is_null_word(text.as_bytes()) => Kind::NullWord,
        false if !is_figure => Kind::Untyped,
        false => Kind::of_figure(text.as_bytes()),
    }
}

/// Whether `condition` may hold, or cannot be told, with any of these `readings` of its first columns.
fn may_hold(condition: &mut Condition, readings: &[Vec<(Kind, String)>]) -> bool {
    let Some((last, earlier)) = readings.split_last() else {
        return condition.holds().unwrap_or(true);
    };
    last.iter().any(|(kind, text)| {
        if let Some((_, cell)) = condition.columns().nth(earlier.len()) {
            cell.set(*kind, text.as_bytes());
        }
        may_hold(condition, earlier)
    })
}
