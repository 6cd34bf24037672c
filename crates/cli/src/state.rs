//! The words for where a job stands, and for what to do about it. `status` and `report` share them.

use std::fmt::Display;

use skysort_core::ENGINE_VERSION;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::session::Request;
use skysort_core::input::hidden_input;
use skysort_core::records::Layout;
use skysort_core::table::{self, Format, KeyRequest, KeyType, Quote, Separator, Table};
use skysort_engine::{Location, State, Status};

use crate::human;

/// The least memory that a local worker gets unasked.
const LEAST_DEFAULT_MIB: u64 = 64;
/// The version whose tables do not say what was guessed.
const UNTOLD_GUESSES: &str = "0.2.0";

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
        (State::Publishing, ..) => Some(
            "it has committed, but its manifest is not stored, or a file must be made again"
                .to_owned(),
        ),
        (_, Some(Outcome::Failed(failure)), _) => Some(human::printable(&failure.error)),
        _ => None,
    }
}

/// How many records its result has. For a table with no result yet, that is an estimate.
pub fn records(Status { job, manifest, .. }: &Status) -> u64 {
    match manifest {
        Some(manifest) => manifest.records,
        None => job
            .form
            .layout()
            .count(job.form.layout().decoded_bytes(job.bytes())),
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
        let sessions = status.sessions.iter().rev();
        let mut recorded = (sessions.map(|session| &session.request))
            .chain([&status.job.request])
            .flatten();
        let recorded = recorded.next();
        let request = (recorded.cloned()).unwrap_or_else(|| guess_request(&status.job));
        let mut words = sort_words(&request, output, &status.job);
        let limits = last.and_then(|session| session.limits);
        let is_local = !output.is_s3() || limits.is_some_and(|limits| !limits.on_lambda);
        if output.is_s3() && is_local {
            words.push("--local".to_owned());
        }
        let (purpose, is_afresh) = match status.state {
            State::Running | State::Committed => return None,
            State::Abandoned if status.job.engine != ENGINE_VERSION => (
                "Only the version that began it can resume it. To start afresh",
                true,
            ),
            State::Abandoned | State::Publishing => ("To resume", false),
            State::Cancelled => ("To start afresh", true),
            State::Failed => ("To start afresh once that is put right", true),
        };
        let planned_mib = status.job.plan.most_memory_bytes().div_ceil(1 << 20);
        if is_afresh {
            words.push("--restart".to_owned());
        } else if is_local && planned_mib > LEAST_DEFAULT_MIB {
            words.extend(flag("--memory", format!("{planned_mib}MiB")));
        }
        // The old limit may be what stopped the job, and would then stop it again.
        let caution = request.max_dollars.map(|dollars| {
            format!("The last run had --max-cost {dollars}. This has no limit unless you add one.")
        });
        let doubt = "The job does not record its INPUTs or patterns, so check those first.";
        let untold = "Nor does it record whether you gave a key its type: if you did, add that.";
        let caution = caution.or_else(|| match (recorded, &status.job.form.table()) {
            (None, Some(_)) if status.job.engine == UNTOLD_GUESSES => {
                Some(format!("{doubt} {untold}"))
            }
            _ => recorded.is_none().then(|| doubt.to_owned()),
        });
        let engine = &status.job.engine;
        let mending = (status.state == State::Publishing && engine != ENGINE_VERSION)
            .then(|| format!("If a file must be made again, only skysort {engine} can do that."));
        let caution = [mending, caution].into_iter().flatten();
        let caution = caution.reduce(|first, second| format!("{first} {second}"));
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
    words.extend(flags("--include", &request.include));
    words.extend(flags("--exclude", &request.exclude));
    words.extend(flags("--function", &request.function));
    words.extend(flags("--workers", request.workers));
    let layout = job.form.layout();
    if let Some(table) = &job.form.table() {
        // What was guessed is left to be guessed again: a guess is watched, and a given word is not.
        let guessed = || guess_table(table, &job.engine);
        words.extend(table_words(&request.table.clone().unwrap_or_else(guessed)));
    } else {
        if !request.waivers.assumed_record_size {
            words.extend(flag("--record-size", layout.record_size()));
        }
        if layout != Layout::default() {
            words.extend(flag("--key-offset", layout.key_offset()));
            words.extend(flag("--key-size", layout.key_size()));
        }
    }
    if !job.form.compression().is_none() {
        words.extend(flag("--compress", job.form.compression()));
    }
    if request.waivers.fixed_format {
        words.extend(flag("--format", "fixed"));
    }
    let switches = [
        ("--unique", job.plan.ties.unique),
        ("--keep-together", job.plan.ties.keep_together),
        ("--allow-unchecked-input", request.waivers.unchecked_input),
        ("--allow-hidden", hidden_input(&request.inputs).is_some()),
    ];
    let set = switches.into_iter().filter(|(_, is_set)| *is_set);
    words.extend(set.map(|(name, _)| name.to_owned()));
    words
}

fn table_words(asked: &table::Request) -> Vec<String> {
    let keys: Vec<_> = asked.keys.iter().map(ToString::to_string).collect();
    let mut words = flags("--by", (!keys.is_empty()).then(|| keys.join(",")));
    words.extend(flags("--format", asked.format));
    words.extend(flags("--separator", asked.separator));
    words.extend(flags("--quote", asked.quote));
    words.extend((asked.header).map(|has| if has { "--header" } else { "--no-header" }.to_owned()));
    words.extend(flags("--to", asked.to_parquet.then_some(Format::Parquet)));
    words.extend(flags("--type", &asked.types));
    words.extend(flags("--compress", asked.compression));
    if asked.no_folder_columns {
        words.push("--no-folder-columns".to_owned());
    }
    words
}

fn flags(name: &str, values: impl IntoIterator<Item = impl Display>) -> Vec<String> {
    let values = values.into_iter();
    values.flat_map(|value| flag(name, value)).collect()
}

/// A value that starts with `-` is joined to its flag, or it would be taken for another.
fn flag(name: &str, value: impl Display) -> Vec<String> {
    match value.to_string() {
        value if value.starts_with('-') => vec![format!("{name}={value}")],
        value => vec![name.to_owned(), value],
    }
}

/// What was said of a `table` to the version `engine`, which did not store that. Whatever may have
/// been a guess is left out.
fn guess_table(table: &Table, engine: &str) -> table::Request {
    let tells_guesses = engine != UNTOLD_GUESSES;
    let is_given = |key: &table::Key| match tells_guesses {
        true => !table.guesses.key_types.contains(&key.name),
        // As text, no two values that differ are equal.
        false => key.key_type == KeyType::Text,
    };
    let key = |key: &table::Key| KeyRequest {
        name: key.name.clone(),
        key_type: is_given(key).then_some(key.key_type),
        descending: key.descending,
    };
    let dialect = table.dialect.as_ref().filter(|_| tells_guesses);
    let unusual = dialect.filter(|it| it.header.is_none() || !matches!(it.separator, ',' | '\t'));
    let quote = dialect.and_then(|it| it.quote);
    table::Request {
        format: Some(table.format),
        keys: table.keys.iter().map(key).collect(),
        to_parquet: table.output != table.format || !table.types.is_empty(),
        compression: Some(table.compression),
        separator: unusual.map(|dialect| Separator(dialect.separator as u8)),
        quote: quote.filter(|&it| it != Quote::Standard && !table.guesses.no_quoting),
        header: None,
        no_folder_columns: table.no_folder_columns,
        types: table.types.clone(),
    }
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
