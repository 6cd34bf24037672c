//! Options from text other than the command line.

use clap::{Args, Command, FromArgMatches};

/// Parses a group of options on its own, so that each default is written once, in its `arg`
/// attribute.
pub fn from_arguments<'a, T: Args + FromArgMatches>(
    arguments: impl IntoIterator<Item = &'a str>,
) -> Result<T, clap::Error> {
    let command = T::augment_args(Command::new("local-cloud").no_binary_name(true));
    T::from_arg_matches(&command.try_get_matches_from(arguments)?)
}
