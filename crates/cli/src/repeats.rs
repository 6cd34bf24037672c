//! What an option with one value means if it is given twice.
//!
//! A setting's last value counts, so that a flag that an error advises can be added to the command.
//! An option that gives a key or a condition is refused: its user may mean both, and to drop one would change the
//! records that come out.

use clap::builder::StyledStr;
use clap::error::{ContextKind, ContextValue};
use clap::{Arg, ArgAction, Command, Error};

/// The options that give keys or conditions, each with the way to name several.
const KEY_OPTIONS: [(&str, &str); 7] = [
    (
        "where",
        "join the conditions with AND or OR, in one --where",
    ),
    ("by", "name all the keys in one --by, as in --by user,hour"),
    ("key-offset", ONE_RANGE),
    ("key-size", ONE_RANGE),
    ("key", ONE_KEY),
    ("from", ONE_KEY),
    ("through", ONE_KEY),
];
const ONE_RANGE: &str = "a key is one range of bytes, so give one offset and one size";
const ONE_KEY: &str =
    "write the columns of one key with commas between them, and run `cat` again for another key";

fn advice(long: &str) -> Option<&'static str> {
    let (_, advice) = KEY_OPTIONS.iter().find(|(option, _)| *option == long)?;
    Some(advice)
}

/// `command`, in which a later value replaces an earlier one, unless it gives a key or a condition.
pub fn allow(command: Command) -> Command {
    command.mut_args(allow_for)
}

/// As [`allow`], for one `argument`.
pub fn allow_for(argument: Arg) -> Arg {
    let is_list = matches!(argument.get_action(), ArgAction::Append | ArgAction::Count);
    let is_setting = (argument.get_long()).is_some_and(|long| advice(long).is_none());
    let id = argument.get_id().clone();
    match is_setting && !is_list {
        true => argument.overrides_with(id),
        false => argument,
    }
}

/// `error`, with the way on if it is about an option that was given twice.
pub fn with_advice(mut error: Error) -> Error {
    let repeated = match (
        error.get(ContextKind::InvalidArg),
        error.get(ContextKind::PriorArg),
    ) {
        (Some(ContextValue::String(usage)), Some(ContextValue::String(prior)))
            if usage == prior =>
        {
            usage.trim_start_matches('-').split(' ').next()
        }
        _ => None,
    };
    if let Some(advice) = repeated.and_then(advice) {
        let tips = ContextValue::StyledStrs(vec![StyledStr::from(advice)]);
        error.insert(ContextKind::Suggested, tips);
    }
    error
}
