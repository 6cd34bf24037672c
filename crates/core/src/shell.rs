//! Users' text in a command that a message advises.

use std::fmt::Display;

/// `word` as a shell must be given it. Control characters cannot be printed, so it gets their bytes in `$'…'`.
pub fn quoted(word: impl ToString) -> String {
    let word = word.to_string();
    if !word.contains(char::is_control) {
        return (shlex::try_quote(&word).expect("a NUL is a control character")).into_owned();
    }
    let spell = |c: char| match c.is_control() || "\\'!`".contains(c) {
        true => String::from_iter(c.to_string().bytes().map(|byte| format!("\\{byte:03o}"))),
        false => c.to_string(),
    };
    format!("$'{}'", String::from_iter(word.chars().map(spell)))
}

/// The words that give the option `name` each of these `values`.
pub fn flags(name: &str, values: impl IntoIterator<Item = impl Display>) -> Vec<String> {
    let values = values.into_iter();
    values.flat_map(|value| flag(name, value)).collect()
}

/// A value that starts with `-` is joined to its flag, or it would be taken for another.
pub fn flag(name: &str, value: impl Display) -> Vec<String> {
    match value.to_string() {
        value if value.starts_with('-') => vec![format!("{name}={value}")],
        value => vec![name.to_owned(), value],
    }
}

/// Formats one word of a command, and [quotes](crate::shell::quoted) it.
#[macro_export]
macro_rules! word {
    ($($format:tt)*) => {
        $crate::shell::quoted(format!($($format)*))
    };
}
