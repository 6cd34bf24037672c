//! Users' text in a command that a message advises.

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

/// Formats one word of a command, and [quotes](crate::shell::quoted) it.
#[macro_export]
macro_rules! word {
    ($($format:tt)*) => {
        $crate::shell::quoted(format!($($format)*))
    };
}
