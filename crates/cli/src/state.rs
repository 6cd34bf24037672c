//! The words for where a job stands, and for what to do about it. `status` and `report` share them.

use skysort_core::formats::job::{Job, Outcome};
use skysort_core::records::Layout;
use skysort_engine::{Location, State, Status};

use crate::advice::quote;
use crate::human;

/// The `state` of the JSON. Until a job has a manifest, nobody can read its result.
pub fn name(state: State) -> &'static str {
    match state {
        State::Running | State::Abandoned | State::Publishing => "unfinished",
        State::Committed => "committed",
        State::Cancelled => "cancelled",
        State::Failed => "failed",
    }
}

/// The state's name, and whether a driver is at work.
pub fn label(state: State) -> &'static str {
    match state {
        State::Running => "unfinished, running",
        State::Abandoned => "unfinished, abandoned",
        _ => name(state),
    }
}

/// Why the job is in its state, unless that is plain.
pub fn explanation(status: &Status) -> Option<String> {
    let silence = status
        .silence
        .map(|it| human::seconds(it.as_secs_f64().round()));
    match (status.state, &status.outcome, silence) {
        (State::Running, ..) => Some("a driver is at work on it".to_owned()),
        (State::Abandoned, _, None) => Some("its driver has stopped".to_owned()),
        (State::Abandoned, _, Some(silence)) => {
            Some(format!("its driver was last heard from {silence} ago"))
        }
        (State::Publishing, ..) => {
            Some("the files are complete, but the manifest is not stored".to_owned())
        }
        (_, Some(Outcome::Failed { error }), _) => Some(human::printable(error)),
        _ => None,
    }
}

/// What the next command would do, and that command, if the job needs one.
pub fn next_step(status: &Status, output: &Location) -> Option<(&'static str, String)> {
    let sort = sort_command(&status.job, output);
    match status.state {
        State::Running | State::Committed => None,
        State::Abandoned | State::Publishing => Some(("To resume", sort)),
        State::Cancelled | State::Failed => Some(("To start afresh", sort + " --restart")),
    }
}

/// A `sort` that asks for this job.
fn sort_command(job: &Job, output: &Location) -> String {
    // A job that was given one file records its folder, which may hold others.
    let input = match job.files.inline() {
        [file] if !file.path.contains('/') => format!("{}{}", job.input, file.path),
        _ => job.input.clone(),
    };
    let mut command = format!(
        "skysort sort {} {}",
        quote(&input),
        quote(&output.to_string())
    );
    if job.layout != Layout::default() {
        command += &format!(" {}", crate::flags::layout_flags(&job.layout));
    }
    command
}
