//! Telling whether a row satisfies `--where`, by SQL's logic of three values.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use regex::bytes::Regex;
use skysort_core::table::{ColumnType, Table, is_same_name, key};
use skysort_core::word;

use super::{pruning, sql};
use crate::text::fault::excerpt;
use crate::types::{given, value};

/// What a value is known to be. Two values are compared as the kind that comes first here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Any value at all, as a column is while only the folders of its file are known.
    #[default]
    Open,
    Null,
    /// An object, a list or anything else without an order.
    Unordered,
    Boolean,
    Number,
    Instant,
    /// Text in a column of text.
    Text,
    /// A string of JSON, which may be a timestamp.
    String,
    /// A field or a quoted literal, which may be a number too.
    Untyped,
    /// A word such as `NA`, in a column that may be of numbers or of text.
    NullWord,
}

/// The value of a column in the row in hand, or that of a literal.
#[derive(Clone, Debug, Default)]
pub struct Cell {
    kind: Kind,
    /// How it is written. A number or an instant of Parquet is not.
    text: Vec<u8>,
    /// The kind that it was last read as, and whether it is one.
    read: Option<(Kind, bool)>,
    /// What that gave, which compares as bytes.
    key: Vec<u8>,
    /// The cells of the least and the greatest that an open value can be, if those are known.
    bounds: Option<[usize; 2]>,
}

impl Cell {
    /// Becomes a value of this `kind` that is written as `text`.
    #[inline]
    pub fn set(&mut self, kind: Kind, text: &[u8]) {
        (self.kind, self.read) = (kind, None);
        text.clone_into(&mut self.text);
    }

    /// Becomes a number or an instant, whose ascending key the caller appends to what this returns.
    #[inline]
    pub fn set_key(&mut self, kind: Kind) -> &mut Vec<u8> {
        self.set(kind, &[]);
        self.read = Some((kind, true));
        self.key.clear();
        &mut self.key
    }

    /// Has `key` order it as a `kind`, and says whether it is one.
    #[inline]
    fn read_as(&mut self, kind: Kind) -> bool {
        match self.read {
            Some((last, fits)) if last == kind => return fits,
            Some(_) if self.text.is_empty() => return false,
            _ => self.key.clear(),
        }
        let fits = match kind {
            Kind::Number => key::number(&self.text, false, &mut self.key),
            Kind::Instant => key::timestamp(&self.text, false, &mut self.key),
            _ => (given::number(ColumnType::Boolean, &self.text)
                .map(|bit| self.key.push(bit as u8)))
            .is_some(),
        };
        self.read = Some((kind, fits));
        fits
    }
}

/// A part of a condition. Its numbers are those of cells.
pub(super) enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Not(Box<Test>),
    Compare([usize; 2], fn(Ordering) -> bool),
    In(usize, List),
    IsNull(usize),
    Like(usize, Regex),
}

/// The literals of an `IN`, arranged so that a value is compared with few of them.
#[derive(Default)]
pub(super) struct List {
    /// The literals by their text, and by their key as each kind that they can be read as.
    by_form: HashMap<Vec<u8>, Vec<usize>, foldhash::fast::RandomState>,
    /// One literal of each sort, which shows whether a value can be compared with that sort at all.
    sorts: Vec<usize>,
    /// The kinds that any of them can be read as.
    kinds: Vec<Kind>,
}

/// SQL's truth values. `AND` gives the least, and `OR` the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Truth {
    False,
    Unknown,
    True,
}

/// The condition of `--where`, and the values that it is about.
pub struct Condition {
    pub(super) test: Test,
    pub(super) values: Values,
    pub(super) folders: Vec<Folder>,
}

/// A folder of the file in hand that gives one of the condition's columns.
pub(super) struct Folder {
    /// Like `day=1`.
    name: String,
    /// The cell of the column, and those of the values that the folder can stand for.
    cell: usize,
    readings: Range<usize>,
}

/// The cells of a condition.
#[derive(Default)]
pub(super) struct Values {
    pub cells: Vec<Cell>,
    /// The name of each, if it is a column's.
    pub names: Vec<Option<String>>,
}

impl Condition {
    /// That of `table`, if it has one.
    pub fn of(table: &Table) -> Result<Option<Self>, String> {
        table
            .edits
            .condition
            .as_deref()
            .map(Self::parse)
            .transpose()
    }

    /// The same, for the rows of the file at `path`. Files are chosen by their folders, so a row that
    /// contradicts one of those cannot be judged.
    pub fn of_file(table: &Table, path: &str) -> Result<Option<Self>, String> {
        let Some(mut condition) = Self::of(table)? else {
            return Ok(None);
        };
        let in_path = crate::folders::Values::in_path(path).unwrap_or_default();
        let Values { cells, names } = &mut condition.values;
        let columns =
            (names.iter().enumerate()).filter_map(|(cell, it)| Some((cell, it.as_ref()?)));
        for (cell, name) in columns {
            let (folders, nulls) = (&table.guesses.pruning, &table.edits.nulls);
            let Some(readings) = pruning::readings(&in_path, name, folders, nulls) else {
                continue;
            };
            condition.folders.push(Folder {
                name: format!("{name}={}", in_path.get(name).unwrap_or("NULL")),
                cell,
                readings: cells.len()..cells.len() + readings.len(),
            });
            cells.extend(readings.into_iter().map(|(kind, text)| Cell {
                kind,
                text: text.into(),
                ..Cell::default()
            }));
        }
        names.resize(cells.len(), None);
        Ok(Some(condition))
    }

    pub fn parse(text: &str) -> Result<Self, String> {
        sql::parse(text).map_err(|what| format!("--where {what}"))
    }

    /// The name and the cell of each column that it is about, always in the same order.
    pub fn columns(&mut self) -> impl Iterator<Item = (&String, &mut Cell)> {
        let Values { cells, names } = &mut self.values;
        (names.iter().zip(cells)).filter_map(|(name, cell)| Some((name.as_ref()?, cell)))
    }

    /// Whether it holds the column `name` to a pattern.
    pub fn has_pattern_for(&self, name: &str) -> bool {
        let is_it = |cell: usize| {
            self.values.names[cell]
                .iter()
                .any(|it| is_same_name(it, name))
        };
        let mut tests = vec![&self.test];
        while let Some(test) = tests.pop() {
            match test {
                Test::All(inner) | Test::Any(inner) => tests.extend(inner),
                Test::Not(inner) => tests.push(inner),
                Test::Like(cell, _) if is_it(*cell) => return true,
                _ => {}
            }
        }
        false
    }

    /// Whether any of some rows may satisfy it. `bound` gets the number of each column, and if it can, sets
    /// the least and the greatest of its values, which are null if it has none.
    pub fn may_hold_within(
        &mut self,
        mut bound: impl FnMut(usize, &mut [Cell; 2]) -> Option<()>,
    ) -> bool {
        let Values { cells, names } = &mut self.values;
        for (column, cell) in (0..names.len())
            .filter(|&it| names[it].is_some())
            .enumerate()
        {
            let mut bounds = <[Cell; 2]>::default();
            cells[cell] = Cell::default();
            match bound(column, &mut bounds) {
                Some(()) if bounds[0].kind == Kind::Null => cells[cell].kind = Kind::Null,
                Some(()) => {
                    cells[cell].bounds = Some([cells.len(), cells.len() + 1]);
                    cells.extend(bounds);
                }
                None => {}
            }
        }
        let may_hold = self.holds().unwrap_or(true);
        self.values.cells.truncate(self.values.names.len());
        may_hold
    }

    /// Whether the values in its cells satisfy it, or with [open](Kind::Open) ones, whether they may. The
    /// error says why a value cannot be compared.
    #[inline]
    pub fn holds(&mut self) -> Result<bool, String> {
        (self.folders.iter()).try_for_each(|folder| self.values.check_folder(folder))?;
        Ok(self.values.judge(&self.test, Truth::True)? == Truth::True)
    }
}

impl Kind {
    /// That of `text` in a column of numbers, timestamps or booleans. Digits may yet be a code.
    #[inline]
    pub fn of_figure(text: &[u8]) -> Self {
        match text {
            _ if value::is_null_word(text) => Self::Null,
            _ if value::boolean(text).is_some() => Self::Boolean,
            _ if key::Timestamp::parse(text).is_some() => Self::Instant,
            _ => Self::Untyped,
        }
    }
}

impl Truth {
    fn opposite(self) -> Self {
        match self {
            Self::False => Self::True,
            Self::Unknown => Self::Unknown,
            Self::True => Self::False,
        }
    }

    fn of(is_true: bool) -> Self {
        if is_true { Self::True } else { Self::False }
    }
}

impl Values {
    /// The truth of `test`. Whatever is asked of an open value counts as `hoped`.
    fn judge(&mut self, test: &Test, hoped: Truth) -> Result<Truth, String> {
        Ok(match test {
            Test::All(tests) => self.judge_each(tests, hoped, Truth::False)?,
            Test::Any(tests) => self.judge_each(tests, hoped, Truth::True)?,
            Test::In(cell, list) if self.cells[*cell].kind == Kind::Open => {
                let mut literals = list.by_form.values().flatten();
                match literals.any(|&it| self.orders([*cell, it]).any(Ordering::is_eq)) {
                    true => hoped,
                    false => Truth::False,
                }
            }
            Test::In(cell, list) => self.search(*cell, list)?,
            Test::Not(test) => self.judge(test, hoped.opposite())?.opposite(),
            &Test::IsNull(cell) => match self.cells[cell].kind {
                Kind::Open => hoped,
                Kind::NullWord => return Err(self.doubt(cell)),
                kind => Truth::of(kind == Kind::Null),
            },
            &Test::Like(cell, ref pattern) => match &self.cells[cell] {
                Cell {
                    kind: Kind::Open, ..
                } => hoped,
                Cell {
                    kind: Kind::Null, ..
                } => Truth::Unknown,
                Cell { kind, text, .. } if *kind < Kind::Text && text.is_empty() => {
                    return Err(self.misfit([cell; 2], cell, Kind::Text));
                }
                Cell { text, .. } => Truth::of(pattern.is_match(text)),
            },
            &Test::Compare(both, is_meant)
                if both.iter().any(|&it| self.cells[it].kind == Kind::Open) =>
            {
                match self
                    .orders(both)
                    .any(|order| Truth::of(is_meant(order)) == hoped)
                {
                    true => hoped,
                    false => hoped.opposite(),
                }
            }
            &Test::Compare(both, is_meant) => {
                (self.compare(both)?).map_or(Truth::Unknown, |order| Truth::of(is_meant(order)))
            }
        })
    }

    /// How the first of `both` cells may compare with the second, if one is open. Its bounds say nothing of
    /// its order as another kind.
    #[cold]
    fn orders(&mut self, both: [usize; 2]) -> impl Iterator<Item = Ordering> + use<> {
        let [a, b] = both.map(|it| self.cells[it].bounds.unwrap_or([it; 2]));
        let kind = self.cells[a[0]].kind.min(self.cells[b[0]].kind);
        let are_of_use = [a, b]
            .iter()
            .all(|it| it[0] == it[1] || self.cells[it[0]].kind == kind);
        let [least, most] =
            [[a[0], b[1]], [a[1], b[0]]].map(|pair| self.compare(pair).ok().flatten());
        let known = least
            .zip(most)
            .filter(|(least, most)| are_of_use && least <= most);
        let all = [Ordering::Less, Ordering::Equal, Ordering::Greater].into_iter();
        all.filter(move |it| known.is_none_or(|(least, most)| (least..=most).contains(it)))
    }

    /// Fails unless the column of `folder` has its value.
    #[inline]
    fn check_folder(&mut self, folder: &Folder) -> Result<(), String> {
        let agrees = folder.readings.clone().any(|reading| {
            let [own, given] = [folder.cell, reading].map(|it| &self.cells[it]);
            (own.kind, given.kind) == (Kind::Null, Kind::Null)
                || !own.text.is_empty() && own.text == given.text
                || self.compare([folder.cell, reading]) == Ok(Some(Ordering::Equal))
        });
        if agrees {
            return Ok(());
        }
        Err(format!(
            "the row's own `{}` differs from its folder `{}`, and --where skips files by their folders. To \
             compare the rows' own values, pass --no-folder-columns",
            self.names[folder.cell].as_deref().unwrap_or_default(),
            folder.name
        ))
    }

    /// The test whether `cell` equals any of the `others`.
    pub fn among(&mut self, cell: usize, others: Vec<usize>) -> Test {
        let (mut list, mut sorts, mut tests) = (List::default(), BTreeMap::new(), Vec::new());
        for other in others {
            if self.names[other].is_some() {
                tests.push(Test::Compare([cell, other], Ordering::is_eq));
                continue;
            }
            let literal = &mut self.cells[other];
            let (mut forms, mut kinds) = (vec![literal.text.clone()], Vec::new());
            for kind in [Kind::Boolean, Kind::Number, Kind::Instant] {
                if literal.read_as(kind) {
                    forms.push(literal.key.clone());
                    kinds.push(kind);
                }
            }
            (forms.into_iter()).for_each(|form| list.by_form.entry(form).or_default().push(other));
            list.kinds.extend(&kinds);
            sorts.entry((literal.kind, kinds)).or_insert(other);
        }
        list.kinds.sort();
        list.kinds.dedup();
        list.sorts = sorts.into_values().collect();
        tests.push(Test::In(cell, list));
        Test::Any(tests)
    }

    /// Whether `cell` equals a literal of `list`.
    fn search(&mut self, cell: usize, list: &List) -> Result<Truth, String> {
        let value = &mut self.cells[cell];
        let mut candidates = [
            list.by_form.get(&value.text),
            None,
            None,
            None,
            Some(&list.sorts),
        ];
        for (found, &kind) in candidates[1..].iter_mut().zip(&list.kinds) {
            *found = value
                .read_as(kind)
                .then(|| list.by_form.get(&value.key))
                .flatten();
        }
        let mut outcome = Ok(Truth::False);
        for &literal in candidates.into_iter().flatten().flatten() {
            match self.compare([cell, literal]) {
                Ok(Some(Ordering::Equal)) => return Ok(Truth::True),
                Ok(Some(_)) => {}
                doubt => outcome = outcome.and(doubt.map(|_| Truth::Unknown)),
            }
        }
        outcome
    }

    /// The truth of `tests` together, if any one that is `decisive` decides it.
    fn judge_each(
        &mut self,
        tests: &[Test],
        hoped: Truth,
        decisive: Truth,
    ) -> Result<Truth, String> {
        let mut outcome = Ok(decisive.opposite());
        for test in tests {
            match self.judge(test, hoped) {
                Ok(truth) if truth == decisive => return Ok(decisive),
                Ok(Truth::True | Truth::False) => {}
                doubt => outcome = outcome.and(doubt),
            }
        }
        outcome
    }

    /// How the first of `both` cells compares with the second, unless one is null.
    #[inline]
    fn compare(&mut self, both: [usize; 2]) -> Result<Option<Ordering>, String> {
        let [a, b] = both;
        let kind = self.cells[a].kind.min(self.cells[b].kind);
        if let Some(word) = both
            .iter()
            .position(|&it| self.cells[it].kind == Kind::NullWord)
        {
            let other = &mut self.cells[both[1 - word]];
            if other.read_as(Kind::Number) || other.read_as(Kind::Instant) {
                return Ok(None);
            }
        }
        let mut unfit = |kind| both.into_iter().find(|&it| !self.cells[it].read_as(kind));
        let has_keys = match kind {
            Kind::Open | Kind::Null => return Ok(None),
            Kind::Unordered => {
                return Err(self.misfit(
                    both,
                    if self.cells[a].kind == kind { a } else { b },
                    kind,
                ));
            }
            Kind::Boolean | Kind::Number | Kind::Instant => match unfit(kind) {
                None => true,
                Some(cell) if self.is_null_among_figures(cell) => return Ok(None),
                Some(cell) => return Err(self.misfit(both, cell, kind)),
            },
            Kind::Text | Kind::NullWord => false,
            Kind::String => unfit(Kind::Instant).is_none(),
            Kind::Untyped => unfit(Kind::Instant).is_none() || unfit(Kind::Number).is_none(),
        };
        let [a, b] = both.map(|it| &self.cells[it]);
        Ok(Some(if has_keys {
            a.key.cmp(&b.key)
        } else {
            a.text.cmp(&b.text)
        }))
    }

    fn is_null_among_figures(&self, cell: usize) -> bool {
        let Cell { kind, text, .. } = &self.cells[cell];
        let is_columns_text = self.names[cell].is_some() && *kind >= Kind::Text;
        is_columns_text && (text.is_empty() || value::is_null_word(text))
    }

    /// Why it cannot be told whether `cell`, which has a word for a null, is one.
    #[cold]
    fn doubt(&self, cell: usize) -> String {
        let name = self.names[cell].as_deref().unwrap_or_default();
        let word = String::from_utf8_lossy(&self.cells[cell].text);
        format!(
            "`{name}` is `{word}`, and the sample does not show whether that is a null or text. Pass \
             --null '{word}' for the first, or --to parquet --type {} for the second",
            word!("{name}=text")
        )
    }

    /// Why `cell`, which is one of `both`, cannot be compared as a `kind`.
    #[cold]
    fn misfit(&self, both: [usize; 2], cell: usize, kind: Kind) -> String {
        let wanted = match kind {
            Kind::Boolean => "true or false",
            Kind::Number => "a number",
            Kind::Instant => "a timestamp",
            Kind::Unordered => "a single value",
            _ => "text",
        };
        let text = &self.cells[cell].text;
        let shown = excerpt(text);
        match (
            &self.names[cell],
            both.iter().find_map(|&it| self.names[it].as_ref()),
        ) {
            (Some(name), _) if text.is_empty() => {
                format!("`{name}` is not {wanted}, which --where takes it for")
            }
            (Some(name), _) => format!("`{name}` is {shown}, and --where takes it for {wanted}"),
            (None, Some(name)) => {
                format!("`{name}` is {wanted}, and --where compares it with {shown}")
            }
            (None, None) => format!("--where takes {shown} for {wanted}"),
        }
    }
}
