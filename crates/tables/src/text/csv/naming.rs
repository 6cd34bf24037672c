//! Telling the names of columns from a row, where no number or timestamp does.

use std::collections::{BTreeMap, BTreeSet};

use super::first_line::{has_type, is_word};

/// Words that name columns far more often than they are values.
const USUAL_NAMES: &str = "account address age amount author brand category channel city class \
    client code col colour color column comment company count country currency customer date \
    department description domain email event field file first firstname full gender group host id \
    ip item key kind label language last lastname location message method name note number order \
    owner path phone price product quantity region role score session sku source state status \
    street subject surname tag text time timestamp title town type url user username uuid value \
    word zip";

/// How many values must share a trait before a word that lacks it stands out.
const TELLING_VALUES: usize = 8;

/// How often each value that is not empty stands in one column.
#[derive(Clone, Default)]
pub struct Values(BTreeMap<String, usize>);

impl Values {
    pub fn add(&mut self, value: String) {
        if !value.is_empty() {
            *self.0.entry(value).or_default() += 1;
        }
    }

    /// Whether `name`, which is not among them, is of another kind.
    fn are_unlike(&self, name: &str) -> bool {
        let all: usize = self.0.values().sum();
        let typed = self.0.iter().filter(|(value, _)| has_type(value));
        let typed: usize = typed.map(|(_, count)| count).sum();
        if name.is_empty() {
            // pandas gives its index no name.
            return typed == all && self.0.contains_key("0");
        }
        let all_are = |test: &dyn Fn(&str) -> bool| self.0.keys().all(|value| test(value));
        let only_they_have = |is_mark: fn(char) -> bool| {
            !name.contains(is_mark) && all_are(&|value| value.contains(is_mark))
        };
        let lengths: BTreeSet<_> = self.0.keys().map(String::len).collect();
        4 * typed > 3 * all && !name.contains(char::is_numeric)
            || all >= TELLING_VALUES
                && (only_they_have(char::is_numeric)
                    || only_they_have(char::is_uppercase)
                    || only_they_have(char::is_lowercase)
                    || only_they_have(|c| !c.is_alphanumeric() && c != '_')
                    || name.contains(char::is_uppercase)
                        && all_are(&|value| !value.contains(char::is_uppercase))
                    || lengths.len() == 1 && !lengths.contains(&name.len())
                    || self.0.values().all(|&count| count > 1))
    }
}

/// Whether the `fields` of a line could all name columns. Only the first may be empty.
pub fn may_be_names(fields: &[String]) -> bool {
    let is_name = |field: &String| {
        is_word(field)
            && !field.starts_with(char::is_numeric)
            && (field.chars()).all(|c| c.is_alphanumeric() || " _-.#%()".contains(c))
    };
    let names = match fields {
        [index, names @ ..] if index.is_empty() => names,
        _ => fields,
    };
    !names.is_empty()
        && names.iter().all(is_name)
        && BTreeSet::from_iter(names).len() == names.len()
}

/// Whether `fields`, which [may be names](may_be_names), look like those of these `columns`: none is
/// among the values below it, and one is unlike those or is a usual name. A row may have such a
/// word too, so half must be, unless they all start in one case.
pub fn are_names_of(fields: &[String], columns: &[Values]) -> bool {
    let pairs = || fields.iter().zip(columns);
    let usual = fields.iter().filter(|field| is_usual(field)).count();
    let cases = fields.iter().map(|it| it.starts_with(char::is_uppercase));
    let has_one_style = BTreeSet::from_iter(cases).len() == 1;
    pairs().all(|(field, below)| !below.0.contains_key(field))
        && (2 * usual >= fields.len()
            || usual > 0 && has_one_style
            || pairs().any(|(field, below)| below.are_unlike(field)))
}

/// Whether several `fields` look like names, whatever is below them.
pub fn are_usual_names(fields: &[String]) -> bool {
    let usual = fields.iter().filter(|field| is_usual(field)).count();
    usual > 1 && 2 * usual > fields.len() && may_be_names(fields)
}

/// Whether `name` is made of usual names, as `First Name` is, or ends with one as a program's
/// names do, such as `orderId` or `ship_city`. `Mexico City` is neither.
fn is_usual(name: &str) -> bool {
    let is_listed = |word: &str| {
        let word = word.trim_end_matches(char::is_numeric);
        (USUAL_NAMES.split(' ')).any(|usual| usual.eq_ignore_ascii_case(word))
    };
    let hump = (name.as_bytes().array_windows())
        .rposition(|[before, byte]| before.is_ascii_lowercase() && byte.is_ascii_uppercase());
    let last_start = name.rfind('_').max(hump);
    name.trim_start_matches('#')
        .split_whitespace()
        .all(is_listed)
        && !name.is_empty()
        || last_start.is_some_and(|before| is_listed(&name[before + 1..]))
}
