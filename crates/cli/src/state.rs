//! The words for where a job stands, and for what to do about it. `status` and `report` share them.

use std::fmt::Display;

use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::session::Request;
use skysort_core::records::Layout;
use skysort_core::table::{Format, Key, Separator};
use skysort_engine::{Location, State, Status};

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
        (_, Some(Outcome::Failed(failure)), _) => Some(human::printable(&failure.error)),
        _ => None,
    }
}

/// How many records its result has. For a table with no result yet, that is an estimate.
pub fn records(Status { job, manifest, .. }: &Status) -> u64 {
    match manifest {
        Some(manifest) => manifest.records,
        None => job.layout.count(job.layout.decoded_bytes(job.bytes())),
    }
}

/// The `sort` that a job with no result and no driver needs.
pub struct NextStep {
    /// What it does.
    pub purpose: &'static str,
    /// Its arguments, unquoted.
    pub words: Vec<String>,
    /// A sentence to read before running it.
    pub caution: Option<String>,
}

impl NextStep {
    pub fn of(status: &Status, output: &Location) -> Option<Self> {
        let last = status.sessions.last();
        let request = last.and_then(|session| session.request.clone());
        let request = request.unwrap_or_else(|| guess_request(&status.job));
        let mut words = sort_words(&request, output, &status.job);
        let limits = last.and_then(|session| session.limits);
        if output.is_s3() && limits.is_some_and(|limits| !limits.on_lambda) {
            words.push("--local".to_owned());
        }
        let purpose = match status.state {
            State::Running | State::Committed => return None,
            State::Abandoned | State::Publishing => "To resume",
            State::Cancelled => "To start afresh",
            State::Failed => "To start afresh once that is put right",
        };
        if matches!(status.state, State::Cancelled | State::Failed) {
            words.push("--restart".to_owned());
        }
        // The old limit may be what stopped the job, and would then stop it again.
        let caution = request.max_dollars.map(|dollars| {
            format!("The last run had --max-cost {dollars}. This has no limit unless you add one.")
        });
        Some(Self {
            purpose,
            words,
            caution,
        })
    }
}

fn sort_words(request: &Request, output: &Location, job: &Job) -> Vec<String> {
    let mut words = vec!["sort".to_owned()];
    words.extend(request.inputs.iter().cloned());
    words.push(output.to_string());
    let mut flag =
        |name: &str, value: &dyn Display| words.extend([name.to_owned(), value.to_string()]);
    request
        .include
        .iter()
        .for_each(|glob| flag("--include", glob));
    request
        .exclude
        .iter()
        .for_each(|glob| flag("--exclude", glob));
    request
        .function
        .iter()
        .for_each(|name| flag("--function", name));
    request
        .workers
        .iter()
        .for_each(|count| flag("--workers", count));
    let layout = job.layout;
    if let Some(table) = &job.table {
        flag("--by", &Key::list(&table.keys));
        flag("--format", &table.format);
        if let Some(dialect) = &table.dialect {
            if dialect.header.is_none() || !matches!(dialect.separator, ',' | '\t') {
                flag("--separator", &Separator(dialect.separator as u8));
            }
            if dialect.quote.is_some() || table.format == Format::Tsv && !table.guesses.no_quoting {
                flag("--quote", &table.quote());
            }
        }
        if table.output != table.format || !table.types.is_empty() {
            flag("--to", &table.output);
        }
        table.types.iter().for_each(|given| flag("--type", given));
        flag("--compress", &table.compression);
    } else if layout != Layout::default() {
        flag("--record-size", &layout.record_size());
        flag("--key-offset", &layout.key_offset());
        flag("--key-size", &layout.key_size());
    }
    if !job.compression.is_none() {
        flag("--compress", &job.compression);
    }
    if request.waivers.fixed_format {
        flag("--format", &"fixed");
    }
    let switches = [
        ("--unique", job.plan.ties.unique),
        ("--keep-together", job.plan.ties.keep_together),
        (
            "--no-folder-columns",
            job.table
                .as_ref()
                .is_some_and(|table| table.no_folder_columns),
        ),
        ("--allow-unchecked-input", request.waivers.unchecked_input),
    ];
    let set = switches.into_iter().filter(|(_, is_set)| *is_set);
    words.extend(set.map(|(name, _)| name.to_owned()));
    words
}

/// The request for a job whose drivers did not store theirs.
fn guess_request(job: &Job) -> Request {
    // A job that was given one file records its folder, which may hold others.
    let input = match job.files.inline() {
        [file] if !file.path.contains('/') => format!("{}{}", job.input, file.path),
        _ => job.input.clone(),
    };
    Request {
        inputs: vec![input],
        ..Request::default()
    }
}
