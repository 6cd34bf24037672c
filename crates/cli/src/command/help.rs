//! Which options `-h` shows. It has those of an analyst's usual job, and `--help` has them all.

use clap::{Arg, Command};

/// The groups of options that only `--help` shows: the limits and faults of the stand-in and the simulator.
const LONG_ONLY_HEADINGS: [&str; 5] = [
    "Cloud conditions",
    "Drivers and events",
    "Fleet",
    "Function limits and faults",
    "Store faults",
];

/// The options that only `--help` shows, in every command. Few jobs need one, and an error then names it.
const LONG_ONLY_OPTIONS: [&str; 22] = [
    "catalog-faults",
    "driver",
    "endpoint-url",
    "function",
    "header",
    "keep-together",
    "memory",
    "names",
    "no-folder-columns",
    "no-header",
    "passes",
    "patience",
    "plain-workers",
    "prefer",
    "quote",
    "separator",
    "skip-lines",
    "tune",
    "whole-cores",
    "worker-binary",
    "worker-link",
    "workers-per-process",
];

/// `command`, with its rarely needed options left out of `-h`.
pub fn shorten(command: Command) -> Command {
    command.mut_args(|argument| match is_long_only(&argument) {
        true => argument.hide_short_help(true),
        false => argument,
    })
}

fn is_long_only(argument: &Arg) -> bool {
    (argument.get_help_heading()).is_some_and(|heading| LONG_ONLY_HEADINGS.contains(&heading))
        || (argument.get_long()).is_some_and(|long| LONG_ONLY_OPTIONS.contains(&long))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::path::Path;

    use clap::CommandFactory;

    use super::*;
    use crate::command::Cli;

    const REFERENCE_OPENING: &str = "\
# Commands

<!-- Made from the help by `UPDATE_DOCS=1 cargo test --workspace --bin skysort command_reference`. -->

`skysort COMMAND -h` has examples and the usual options, and `--help` has all of them.
Sizes read as `10GB` or `2GiB`, times as `30ms` or `15m`, and shares as `1%`. A repeated setting's last value counts.
";

    /// The commands whose options describe a cloud for tests, each with its page in `docs/internals/`.
    const FOR_TESTS: [(&str, &str); 2] = [
        ("local-cloud", "local-cloud.md"),
        ("simulate", "simulation.md"),
    ];

    fn options(command: &Command) -> impl Iterator<Item = (&str, &Arg)> {
        let shown = command.get_arguments().filter(|it| !it.is_hide_set());
        shown.filter_map(|it| Some((it.get_long()?, it)))
    }

    /// An option's item in the reference.
    fn item(long: &str, option: &Arg) -> String {
        let help = option.get_help().expect("every option has help");
        let mut help = help.to_string().replace('*', r"\*");
        if !option.get_action().takes_values() {
            return format!("- `--{long}`: {help}\n");
        }
        if let [default] = option.get_default_values() {
            help += &format!(" [default: {}]", default.to_string_lossy());
        }
        let choices = option.get_possible_values();
        let choices: Vec<_> = choices.iter().map(|it| it.get_name()).collect();
        let value = match choices.is_empty() {
            true => option.get_value_names().unwrap_or_default().join(" "),
            false => choices.join("|"),
        };
        format!("- `--{long} {value}`: {help}\n")
    }

    /// The reference, which describes an option under the first command that has it.
    fn reference() -> String {
        let cli = Cli::command();
        let mut page = format!("{REFERENCE_OPENING}\nEvery command takes these:\n\n");
        page.extend(options(&cli).map(|(long, option)| item(long, option)));
        let mut described = HashSet::new();
        for command in cli.get_subcommands().filter(|it| !it.is_hide_set()) {
            let (name, about) = (command.get_name(), command.get_about().unwrap());
            let usage = command
                .clone()
                .bin_name(format!("skysort {name}"))
                .render_usage();
            let usage = usage
                .to_string()
                .replace("Usage: ", "")
                .replace(" [OPTIONS]", "");
            page += &format!("\n## {name}\n\n`{usage}`\n\n{about}.\n");
            if let Some((_, file)) = FOR_TESTS.iter().find(|(it, _)| *it == name) {
                page += &format!("It has [a page of its own](../internals/{file}).\n");
                continue;
            }
            let (mut items, mut earlier) = (String::new(), Vec::new());
            for (long, option) in options(command) {
                let item = item(long, option);
                match described.insert(item.clone()) {
                    true => items += &item,
                    false => earlier.push(format!("`--{long}`")),
                }
            }
            if !items.is_empty() {
                page += &format!("\n{items}");
            }
            if !earlier.is_empty() {
                page += &format!("\nAs above: {}.\n", earlier.join(", "));
            }
        }
        page
    }

    #[test]
    fn the_command_reference_is_the_help() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference/commands.md");
        let wanted = reference();
        if std::env::var_os("UPDATE_DOCS").is_some() {
            std::fs::write(&path, &wanted).unwrap();
        }
        let page = std::fs::read_to_string(&path).unwrap();
        let difference = page.lines().zip(wanted.lines()).find(|(a, b)| a != b);
        assert!(
            page == wanted,
            "run this test with UPDATE_DOCS=1; the page and the help first differ at {difference:?}"
        );
    }

    #[test]
    fn only_the_long_help_has_the_planners_rates_and_the_faults() {
        for (name, usual, rare) in [
            ("sort", "--max-cost <", "--worker-link <"),
            ("append", "--by <", "--passes <"),
            ("simulate", "--keys <", "--worker-link <"),
            ("simulate", "--size <", "--cut-body <"),
            ("local-cloud", "--bucket <", "--vanish <"),
        ] {
            let mut command = Cli::command().find_subcommand(name).unwrap().clone();
            let short = command.render_help().to_string();
            let long = command.render_long_help().to_string();
            assert!(short.contains(usual) && !short.contains(rare), "{short}");
            assert!(long.contains(usual) && long.contains(rare), "{long}");
        }
    }

    #[test]
    fn every_long_only_option_and_heading_exists() {
        let cli = Cli::command();
        let names: HashSet<_> = (cli.get_subcommands().flat_map(options))
            .flat_map(|(long, option)| [Some(long), option.get_help_heading()])
            .collect();
        for name in LONG_ONLY_OPTIONS.into_iter().chain(LONG_ONLY_HEADINGS) {
            assert!(names.contains(&Some(name)), "{name}");
        }
    }
}
