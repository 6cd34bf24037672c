//! The `skysort` binary: the driver, the worker and the stand-in cloud in one program.

#[macro_use]
mod console;

mod advice;
mod cat;
mod command;
mod demo;
mod deploy;
mod doctor;
mod events;
mod exit;
mod figures;
mod files;
mod flags;
mod generate;
mod history;
mod holding;
mod human;
mod interrupt;
mod job;
mod jobs;
mod lake;
mod local_cloud;
mod log;
mod progress;
mod repeats;
mod report;
mod resume;
mod side_files;
mod simulate;
mod sort;
mod state;
mod status;
mod subject;
mod table_status;
mod verify;
mod wait;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches};

use crate::advice::Adviser;
use crate::command::Cli;

fn main() -> ExitCode {
    // Lambda runs the program with no arguments, and says where its Runtime API is.
    let on_lambda =
        std::env::args_os().len() == 1 && std::env::var_os("AWS_LAMBDA_RUNTIME_API").is_some();
    let matches = match on_lambda {
        true => Cli::command().try_get_matches_from(["skysort", "worker", "--lambda"]),
        false => Cli::command().try_get_matches(),
    };
    let parsed = matches.and_then(|matches| Ok((Cli::from_arg_matches(&matches)?, matches)));
    let (cli, matches) = parsed.unwrap_or_else(|error| exit::refuse(&repeats::with_advice(error)));
    let (command, arguments) = matches.subcommand().expect("a subcommand is required");
    let adviser = Adviser::new(command, arguments);
    let checked = side_files::check(arguments).map_err(anyhow::Error::from);
    let ran = checked.and_then(|()| cli.run(&adviser));
    match ran.and_then(|()| console::check()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::fail(error, &adviser),
    }
}
