//! The `skysort` binary: the driver, the worker and the stand-in cloud in one program.

mod command;
mod demo;
mod deploy;
mod exit;
mod figures;
mod flags;
mod generate;
mod history;
mod human;
mod job;
mod local_cloud;
mod log;
mod progress;
mod report;
mod simulate;
mod sort;
mod status;
mod verify;

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    // Lambda runs the program with no arguments, and says where its Runtime API is.
    let on_lambda =
        std::env::args_os().len() == 1 && std::env::var_os("AWS_LAMBDA_RUNTIME_API").is_some();
    exit::conclude(match on_lambda {
        true => skysort_engine::worker::serve_lambda().map_err(Into::into),
        false => command::Cli::parse().run(),
    })
}
